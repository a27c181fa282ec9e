# wrong-clocks-make-row-inherit: a row that devices with wrong clocks have often entered again gets its old count

**Status:** fixed.

**Found by.** An independent check that gave real processes wrong clocks.

**How it showed.** Four devices that were always in sync, three with clocks that were hours wrong, entered a child, moved it and deleted its parent, in turns. After some 60 turns an insert of 1 read back as 2.

**Cause.** The fix of [anchors-stall-writer](anchors-stall-writer.md) bounds the comparisons of anchored writes in a row. The oldest writes were weighed first, so the one that was left out was the latest, on which the cause had to rest.

**Fix.** The latest writes are weighed first. The write that prevails now, and a parent's last live delete, are weighed whatever has been spent.
So no bound on work keeps a cause from holding when it is signed: the search against SQLite passes 80 seeds with both bounds set to nearly nothing.

**Test.** `TestWrongClocksMakeNoRowInherit` in internal/testing/scenario/cascades_test.go, which fails without the fix.

**Cost.** For each reference, one write is weighed beyond the bound. The bound on a cause's terms remains: [many-keys-row-inherits](many-keys-row-inherits.md).

**Attempts to break it.** An independent check ran the first case for 154 turns, and 2,400 random transactions on three devices with wrong clocks against SQLite. Nothing differed.
