# twice-copied-row-misses-wider-cut: a row that was handed over twice, and corrected, is not listed when the cut widens

**Status:** fixed.

**Found by.** An independent try at breaking the fix of [dismissed-copy-misses-wider-cut](dismissed-copy-misses-wider-cut.md), on real processes. That fix did not cause it.

**How it showed.** A phone counted 4 and added 100. It was replaced, and so was its successor. A cut cancelled the 100, and the `copied` conflict was applied.
Then the cut was widened to keep everything. The row stayed at 4, and nothing was listed (P94, P148). After one replacement, a conflict offers 104.

**Cause.** `originalOf`, in internal/core/conflict/copied.go, finds the first copy plainly right, and so gives none of the first phone's writes as grounds. The correction then passes for a person's own write.

**Fix.** None was tried, for lack of time. Left to try: take that early return only for the latest handover.

**Test.** `TestBugACorrectedCopyOfACopyIsNotListedWhenTheCutWidens`, in internal/testing/acceptance/members, is expected to fail.

**Closed by** [heirs](../../heirs.md): a replacement inherits the lost key, and no row is copied. The test is `TestTheHeirOfAnHeirFollowsEveryMoveOfTheFirstCut`, in internal/testing/acceptance/members.
For histories that caf34bae made, the listing was mended too. It skipped an earlier copy that was plainly right, and so did not know the correction for one: `TestACorrectedCopyOfACopyIsListedWhenTheCutWidens`.
