# second-cut-leaves-copied-count: after a `copied` conflict was settled, a still tighter cut left the thief's count with no sign

**Status:** fixed.

**Found by.** An independent try at breaking the fix of [replace-launders-thiefs-write](replace-launders-thiefs-write.md), on real processes.

**How it showed.** The thief had added 100 and 1,000. The first cut and its settlement took out the 1,000. The second cut cancelled the 100, which stayed.

**Cause.** The correction passed for a person's recount, and a dismissal stood for cancellations that it had not seen.

**Fix.** As in [corrected-copy-outlasts-wider-cut](corrected-copy-outlasts-wider-cut.md). Besides, a dismissal lapses once a write is cancelled that it took for live.

**Test.** `TestACopyIsListedAgainWheneverTheCutMoves`, in internal/testing/acceptance/members.

**Cost.** None.

**An independent try at breaking it.** Corrections under different cuts on two devices, and three moves of the cut after a second replacement; every count was right.
