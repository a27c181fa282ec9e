# two-same-moves-double-counters: two devices make the same two changes of key, and the counters under both double

**Status:** fixed.

**Found by.** An independent check of the fix of [same-move-doubles-counters](same-move-doubles-counters.md), on real processes.

**How it showed.** Two devices that are apart both put the keys of shelters into lower case, and then those of items. A stock of 40, whose key has both, becomes 80.

**Cause.** The second move named the insert that the first had made, which was each device's own. Within one transaction it named none.

**Fix.** A row keeps its source through any number of moves, within a transaction and across them. It also has one if the statement that moves it changes a counter.

**Test.** `TestDevicesThatMakeTheSameChangesOfKeyBringTheCountsOnce` in netting_test.go.

**Cost.** What the later of two equal moves adds in the same statement is lost with its other counts, and its writer is told.

**Attempts to break it.** An independent check raced swaps, shifts, moves there and back, and moves onto deleted keys. None doubled. But it found [equal-moves-drop-additions-untold](equal-moves-drop-additions-untold.md). And two rows that came of one keep one source, so if two devices later move them to one key, the counts of the later are dropped, and it is told: [split-row-keeps-one-source](split-row-keeps-one-source.md).
