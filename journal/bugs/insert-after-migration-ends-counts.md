# insert-after-migration-ends-counts: an insert after a schema change in one transaction erased a concurrent insert's count

**Status:** fixed.

**How it showed.** A founder's transaction wrote a row, changed the schema, and inserted 3 cots into a table of only a key and a counter. Another
device's insert of 4 cots arrived before the commit. The total was 3, and not 7.

**Cause.** A row that shows in the tables, though the SQL found none, has either arrived meanwhile or been removed by a cascade of this device's that
is only staged. The stamper took the second whenever anything was staged, and gave the insert a cause that always holds.

**Fix.** The sandbox says whether an earlier part of the transaction removed the row (`Edit.RemovedEarlier`).

**Test.** `TestAnInsertAfterASchemaChangeAddsToARowThatArrivedMeanwhile` in intent_test.go fails without the fix with "got [[3]], want [[7]]".

**Cost.** None known.

**Attempts to break it.** None yet.
