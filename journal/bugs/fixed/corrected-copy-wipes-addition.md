# corrected-copy-wipes-addition: applying a `copied` conflict wiped what the new phone had added meanwhile

**Status:** fixed.

**Found by.** An independent try at breaking the fix of [replace-launders-thiefs-write](replace-launders-thiefs-write.md), on real processes.

**How it showed.** The honest count was 4, and the new phone added 30 offline. After the settlement and a sync, the count was 4.

**Cause.** That fix wrote the correction as a recount at the present time.

**Fix.** The correction has the insert's time, and comes just behind it, as [an applied count](applied-count-wipes-later-addition.md) does. So every later write beats it.

**Test.** `TestACorrectedCopyKeepsWhatTheNewPhoneHasAddedMeanwhile`, in internal/testing/acceptance/members.

**Cost.** A correction runs no triggers, and is refused if the handover followed a clock that was ahead.

**An independent try at breaking it.** Two devices applied one conflict while apart and the new phone added; the new phone also set the row while offline. Every value was right.
