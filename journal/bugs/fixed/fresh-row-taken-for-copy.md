# fresh-row-taken-for-copy: a row that was entered afresh was listed as `copied`

**Status:** fixed.

**Found by.** An independent try at breaking the fix of [replace-launders-thiefs-write](replace-launders-thiefs-write.md), on real processes.

**How it showed.** One transaction deleted a thief's row of 1,104, and entered one of 7 for another owner. The revocation listed it, with a correction to -1,093.

**Cause.** A counter was corrected whether or not the insert had copied its value.

**Fix.** Only a value that the insert has copied is compared, and an insert that has copied none is not listed.

**Test.** `TestARowThatIsEnteredAfreshForAnotherOwnerIsNoCopy`, in internal/testing/acceptance/members.

**Cost.** None.

**An independent try at breaking it.** Only the first case was run again; it passes.
