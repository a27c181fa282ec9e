# anchors-stall-writer: many keys' anchored moves of one row stall the write that enters it again

**Status:** fixed.

**How it showed.** 120 keys each move a task nine times, with anchors. Entering it again took 5.3 s on a loaded machine, and 0.06 s without the anchors. With other times in the anchors, 100 keys made it take minutes.

**Cause.** The fix of [thiefs-clock-fakes-cause](thiefs-clock-fakes-cause.md) weighs each anchored write against each earlier one.

**Fix.** After 32,768 such comparisons in one row, a cause rests on no further write that an anchor has moved. The first case then takes 0.35 s.

**Test.** `TestWorkingOutACauseIsNotQuadraticInAnchoredWrites` in internal/store/tables/causes_test.go. It fails without the fix with "four times as many keys take 16 times the work".

**Cost.** A few keys that fill that bound can make the row inherit, as in [many-keys-row-inherits](many-keys-row-inherits.md), if the honest write that removed it has an anchor too.

**Attempts to break it.** An independent check filled that bound with honest devices whose clocks were wrong: [wrong-clocks-make-row-inherit](wrong-clocks-make-row-inherit.md).
Another forged 100 keys' anchored moves of 19 rows. The transaction that entered those again took 38 s on a loaded machine, and every other write waited for it: [anchored-rows-stall-replica](anchored-rows-stall-replica.md).
