# corrected-copy-outlasts-wider-cut: once a `copied` conflict was applied, work that a wider cut revived was in no row and no conflict

**Status:** fixed.

**Found by.** An independent try at breaking the fix of [replace-launders-thiefs-write](replace-launders-thiefs-write.md), on real processes.

**How it showed.** After a cut that was too tight, the settlement corrected or deleted the row. The cut was moved back, and nothing was listed.

**Cause.** Only cancelled writes made a conflict, and a correction passed for an ordinary write.

**Fix.** The insert and its corrections are one copy, which is listed whenever it differs from what the live writes give. A settlement no longer deletes a row, since nothing could undo that: it is refused, and says to delete the row with SQL or to dismiss the conflict. So the first script for this bug now stops at that refusal, with the row whole.

**Test.** `TestACopyIsListedAgainWheneverTheCutMoves`, in internal/testing/acceptance/members.

**Cost.** A row that only the thief had inserted must be deleted by hand.

**An independent try at breaking it.** Wider cuts after a correction are listed, unless the conflict was ever dismissed, which is dismissed-copy-misses-wider-cut. The first case now stops at the refusal to apply a wholly cancelled row.
