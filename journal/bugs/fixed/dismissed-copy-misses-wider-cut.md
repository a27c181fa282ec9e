# dismissed-copy-misses-wider-cut: a corrected copy that was once dismissed is not listed when the cut widens

**Status:** fixed.

**Found by.** An independent try at breaking the fix of [corrected-copy-outlasts-wider-cut](corrected-copy-outlasts-wider-cut.md), on real processes.

**How it showed.** A phone entered 4, added 100 and then 1,000, and was replaced with `--keep-all`. A cut cancelled the 1,000, and the `copied` conflict was dismissed. A tighter cut cancelled the 100 too, and that conflict was applied, which gave 4.
Then the cut was widened to keep everything. The row stayed at 4, and no conflict was listed (P94). Without the dismissal, a conflict offers 1,104. A dismissal after the correction has the same effect.

**Cause.** A dismissal settles the handover's insert. `isOutdated`, in internal/core/conflict/copied.go, listed it again only if a write that the dismisser took for live was cancelled.

**Fix.** A dismissal holds only while every copied write has the verdict that its author knew, and the copy has no correction that its author had not seen. See [the rule](../../handover.md).

**Test.** `TestACorrectedCopyIsListedWhenTheCutWidensThoughItWasOnceDismissed` and `TestADismissalDoesNotCoverALaterCorrection`, in internal/testing/acceptance/members.

**Cost.** None.

**An independent try at breaking it.** Nine moves of the cut with dismissals and corrections; all held after one handover. After two, the widest cut lists nothing (twice-copied-row-misses-wider-cut).
