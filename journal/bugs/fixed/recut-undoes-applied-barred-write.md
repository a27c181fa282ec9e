# recut-undoes-applied-barred-write: `recut --keep-live` took an applied barred write out of its row, and said that nothing was cancelled

**Status:** fixed

**Found by** an independent check of conflicts, on real processes.

**How it showed.** The row went from 340 back to 40, and the preview said that no operation would be cancelled.

**Cause.** A move of a cut left out every cancelled operation, and a barred one is cancelled. The dry run counted only verdicts that change.

**Fix.** A cut takes a barred write for live, also under a suspension. A dry run counts a barred write that would lose its grants among the cancelled.

**Test.** `TestAnAppliedBarredWriteIsLiveForCutsAndDryRuns`. The scenario search holds every dry run to the same.

**Cost.** None.
