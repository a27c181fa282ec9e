# equal-moves-drop-additions-untold: a device is not told that a change of key has lost its additions, if its total is 0 or equals the other's

**Status:** fixed.

**Found by.** An independent check of the fix of [same-move-drops-additions-untold](same-move-drops-additions-untold.md), on real processes.

**How it showed.** A stock is 40. Two devices each add 1, and then make the same change of key. They meet with 41, and neither has an `overwritten` line. Nor has the later one if it had handed out all 40.

**Cause.** The change stream compared the totals that the two inserts brought. A total does not say whose additions it holds, and one of 0 was not compared.

**Fix.** The comparison is gone. The later writer is always told, since its counts are always left out.

**Test.** The moves in `TestAWriterHearsThatItWasOverwritten`, in overwritten_test.go.

**Cost.** It is told even if neither had added anything. Its additions are still lost, as any update is under a key that another device changes.

**Attempts to break it.** An independent check raced 26 kinds of move on real processes. Whoever lost counts was told, and nobody was told of moves that had no rival.
