# live-query-runs-on-old-disk: a live query went on answering after its replica had found its disk to be old

**Status:** fixed.

**Found by.** An independent check of restores, on real processes.

**How it showed.** A disk's snapshot was restored, and a live query was opened before any peer linked. A peer then showed a lost write. Queries got `catching_up`, but the live query sent new answers without that write.

**Cause.** Only a subscription's first answer passed the gate. An open transaction had the same fault.

**Fix.** Each run of a live query that is not `stale` passes the gate, and so does each statement of a transaction. The stream ends with `catching_up`, as at a repair. `/v1/changes` is as it was: it lists the log, claims nothing of what is not there, and has never had a gate.

**Test.** `TestALiveQueryAndATransactionStopAnsweringOnceTheDiskProvesOld` in internal/testing/acceptance/catchup fails without the fix.

**Cost.** One uncontended lock for each run.

**An independent try at breaking it.** With a list of rows in place of a count; nothing was sent while queries were refused.
