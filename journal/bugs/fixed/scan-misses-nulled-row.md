# scan-misses-nulled-row: a change of the schema was taken though a row that had just been set to NULL failed it

**Status:** fixed. No release has it.

**Found by.** A review of the scan that runs before the write lock is taken.

**How it showed.** In a database of over 2 MB, a parent was deleted between the scan and the save, and `ON DELETE SET NULL` changed its child. An index whose expression fails on that child was then taken.

**Cause.** The run under the lock read only the rows that operations had named, or whose conflicts might have changed. The child is neither.

**Fix.** It reads the fold's own list of changed rows. See [the journal](../../migrations-that-do-not-stall.md#a-row-can-come-back-unwritten).

**Test.** `TestARowThatChangesUnwrittenAfterTheScanForAChangeIsCheckedToo` in internal/node.

**Cost.** The fold lists the rows that it changes while such a scan runs.
