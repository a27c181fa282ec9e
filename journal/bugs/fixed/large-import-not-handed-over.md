# large-import-not-handed-over: a narrowed device did not hand over a write that came early in an import of over 1,024 operations

**Status:** fixed.

**Found by.** An independent check that tried to break the fix for leavers-ack-each-other, on real processes.

**How it showed.** A phone that was narrowed to the north imported one write in the south and then 1,100 in the north. `sync` said "In sync", and the hub never got the south's write on that link.

**Cause.** The check for operations in groups that were left was in the loop that chooses what to push, which looks only at the last 1,024.

**Fix.** The check covers the whole import.

**Test.** `TestAGroupThatWasLeftIsOfferedHoweverEarlyItCameInAnImport` in internal/sync/engine. Without the fix it fails with "the south is lacked: not within 10s".

**Cost.** A narrowed device reads the index entry of each imported operation once more.

**Attempts to break it.** An independent check reran the first case on real processes, and the hub had the write when `sync` ended. No other kind of import was tried.
