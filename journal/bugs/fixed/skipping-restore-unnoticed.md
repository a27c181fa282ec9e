# skipping-restore-unnoticed: a restore that skips unchanged files got round the warning of a copied folder

**Status:** fixed.

**How it showed.** A backup was made while `serve` ran, and `serve` wrote and was killed. Only the files that differed were put back, as `rsync -a` does. The next write forked the key with no warning.

**Cause.** The stamp is renewed when a run begins and ends, so the backup had the same one.

**Fix.** A log whose time of modification has been set back since the stamp was made counts as restored too.

**Test.** internal/cli/testdata/copy.txtar. It fails without the fix with "no match for `has been copied or restored`".

**Cost.** None known. A restore that skips unchanged files and does not keep their times is still not noticed after such a kill, nor is one on Windows.

**Attempts to break it.** An independent check read it, and ran a restore that keeps no times. That breaks the promise, and is now [timeless-restore-unnoticed](timeless-restore-unnoticed.md).
