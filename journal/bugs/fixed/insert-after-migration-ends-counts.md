# insert-after-migration-ends-counts: an insert after a schema change in one transaction erased a concurrent insert's count

**Status:** fixed.

**How it showed.** A founder's transaction wrote a row, changed the schema, and inserted 3 cots into a table of only a key and a counter. Another
device's insert of 4 cots arrived before the commit. The total was 3, and not 7.

**Cause.** A row that shows in the tables, though the SQL found none, has either arrived meanwhile or been removed by a cascade of this device's that
is only staged. The stamper took the second whenever anything was staged, and gave the insert a cause that always holds.

**Fix.** The sandbox says whether an earlier part of the transaction removed the row (`Edit.RemovedEarlier`).

**Test.** `TestAnInsertAfterASchemaChangeAddsToARowThatArrivedMeanwhile` in intent_test.go fails without the fix with "got [[3]], want [[7]]".

**Cost.** None known.

**Attempts to break it.** An independent check tried a renamed table, a dropped column, a dropped table, two schema changes, a direct delete and
a savepoint. Those held. But a row that the transaction had itself inserted and deleted before the schema change counted as removed, though nothing is saved of
it, and the total was again 3. Now only a row that was there before that part counts. `TestARowThatATransactionTookBackEndsNoCount` in intent_test.go fails
without that with "got [[3]], want [[7]]". Nobody else has attacked that addition.
