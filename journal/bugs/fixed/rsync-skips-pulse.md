# rsync-skips-pulse: `rsync -r` from a backup that had kept its times was not noticed, and the key forked

**Status:** fixed.

**Found by.** An independent check of recent fixes, on real processes.

**How it showed.** A folder was copied while `serve` ran. After a write and a kill it was put back with `rsync -r`. It answered without that write, and its next one forked the key.

**Cause.** The file by which [such a restore is noticed](timeless-restore-unnoticed.md) always had the same size and time, which is just what rsync compares. So it was not put back.

**Fix.** Each save gives it a random time in the distant past.

**Test.** `TestARestoreThatComparesTimesHasToRewriteThePulse` in internal/cli/client, which fails without the fix. The independent check's script passes.

**Cost.** None known.

**Attempts to break it.** An independent check restored with `cp -r` and with six sets of flags for `rsync`, among them `--inplace` and `--size-only`. The replica waited for its peer each time, and did not after a plain kill.
