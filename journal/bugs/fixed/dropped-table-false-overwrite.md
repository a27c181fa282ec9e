# dropped-table-false-overwrite: after a table was dropped, a replay named a delete that had overwritten nothing

**Status:** fixed.

**Found by.** An independent check that attacked the fixes to the clients, on real processes.

**How it showed.** A late delete of an earlier row was rightly not named, until `DROP TABLE`.

**Cause.** The fix of [revived-delete-false-overwrite](revived-delete-false-overwrite.md) asks the row's history for its inserts. A dropped table has none, which was taken for a row that was never inserted again.

**Fix.** For a dropped table the stream searches the log itself, once for all the watched changes.

**Test.** `TestAReplayTellsTheSameOnceTheTableIsDropped`.

**Cost.** Such a replay reads the log up to the delete once more, and again for each later case whose update was not yet watched.

**Attempts to break it.** An independent check replayed twenty random histories of writes, pauses, revocations and withdrawals, with and without groups, before and after a kill and a `DROP TABLE`. The notices were the same, but for operations that had arrived in between.
