# start-fails-on-damage: a start that met damage in a large log panicked or failed

**Status:** fixed.

**How it showed.** With a log of over 32 MiB and a bad bit in the genesis or a live grant, a start failed with "the log is damaged", or dereferenced nil. One failed read could do the same.

**Cause.** The ledger went on to its next run of records after a scan had failed, and decoded a grant with no catalog. And only damaged tables made the replica open again.

**Fix.** Gathering records ends at the first failure, and nothing is replayed on top of a checkpoint that could not be restored. After damage to the log, `replica.Open` opens once more and has the whole log checked.

**Test.** `TestAFailedReadAtTheStartLosesNothing` and `TestTheFirstStartRepairsALargeLog` in internal/node/start_test.go. Both panic without the fix. The first reproductions now pass.

**Cost.** None known.

**Attempts to break it.** An independent check started a large log with a bad bit in a schema change, in a grant or a row with the tables gone, and in each other file of the folder, and with its first sector unreadable. Each start worked.
