# libsql-batch-fails-locked: a libSQL transaction that was sent whole failed with "database is locked"

**Status:** fixed.

**Found by.** An independent check of the clients and the apps, on real processes.

**How it showed.** `batch([...], "write")` updated a row that a peer was updating 90 times a second. 5 of 300 failed with `SQLITE_BUSY`, which these clients do not retry.

**Cause.** A call's statements ran as an interactive transaction, and nothing ran that again when it was overtaken.

**Fix.** A call remembers the statements since its own `BEGIN`, as long as none fails. If `COMMIT` is overtaken, `Session.Rerun` saves them as `/v1/execute` would, and the new results replace the old, which the client has not seen.

**Test.** `TestATransactionInOneCallOutlastsAMemberWhoKeepsWriting`, in internal/api/hrana.

**Cost.** Such a transaction runs at least twice. A statement that fails only in the later run is reported at `COMMIT`. A transaction that goes on after a failed statement, or that `SAVEPOINT` has opened, is not run again.

**Attempts to break it.** An independent check ran 18 transactions, as batches, pipelines and scripts, on a quiet replica and beside a peer that overtook them: with savepoints, pragmas, schema changes and 3,000 statements. Answers and tables were equal, except after a failed statement, as the cost says. Where the rerun matched no row, failed, or returned too much, nothing was saved twice or in part, and no saved transaction had the first try's rows.
