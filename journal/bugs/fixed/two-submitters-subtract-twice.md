# two-submitters-subtract-twice: two devices submitted one drop, and a count of 40 became −60

**Status:** fixed.

**Found by.** An independent attempt to break adjustments, on real processes.

**How it showed.** A removed life with 100 was later than the row that showed. Each submitter subtracted the 100.

**Cause.** The first version of adjustments let such a life rejoin its row, and took its amounts back. No release had that.

**Fix.** No life rejoins its row. If a delete cannot end the life alone, the change is refused. See [adjustments](../../adjustments.md).

**Test.** `TestDroppingAForeignKeyChangesNoCount` demands the refusal.

**Cost.** A person must delete the row and enter it again before such a change.
