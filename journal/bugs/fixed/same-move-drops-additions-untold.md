# same-move-drops-additions-untold: the later of two devices that make one change of key loses its additions, and is not told

**Status:** fixed.

**Found by.** An independent check of the fix of [same-move-doubles-counters](same-move-doubles-counters.md), which caused it, on real processes.

**How it showed.** A stock is 40. One device corrects its key. Another adds 10, and then makes the same correction. They meet with 40, and the second has no `overwritten` line.

**Cause.** The change stream did not know that such an insert adds nothing.

**Fix.** A writer is told if an earlier insert has the source of its own, and lacks a count that its own brought.

**Test.** The moves in `TestAWriterHearsThatItWasOverwritten`, in overwritten_test.go.

**Cost.** The addition is still lost, as any update is under a key that another device changes. The writer is told too if it was the other that had added, or if that one has since deleted the row.

**Attempts to break it.** An independent check found [equal-moves-drop-additions-untold](equal-moves-drop-additions-untold.md), whose fix replaces this one.
