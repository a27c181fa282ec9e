# unnamed-leftover-holds-repair: a hub's repair never ended if it had lost a cancelled operation that it could not name

**Status:** fixed.

**Found by.** A run of CI at e5d8aa6.

**How it showed.** `TestNoAnsweredWriteIsLostInARunOfDisasters` failed on its seed 5, and then in about a quarter of 54 runs under the race detector. The phone had its peer's state hash, and said without end that its log was damaged.

**Cause.** The fix of [stale-member-ends-hub-repair](stale-member-ends-hub-repair.md) caused it. That waits for every lost operation that the cut has named. Without the index, only the first bytes of an id are known, so the operation cannot be asked for, and no list offers a cancelled one.

**Fix.** That part of the fix is undone: a member's word is doubted only while an operation whose whole id is known is absent. The seed then passed 90 runs of 90.

**Test.** `TestAHubsRepairEndsThoughItCannotNameACancelledOperation`. The test of disasters is unchanged.

**Cost.** [stale-member-ends-unnamed-repair](stale-member-ends-unnamed-repair.md) is open again.

**Attempts to break it.** An independent check reran the reproductions of the three earlier fixes to repairs, and they held. Hubs that had lost only cancelled writes recovered within two seconds, after a kill or a stop. One that was stopped cleanly still waits if no peer holds those writes, as that fix's cost says. The independent check found the older test, whose body the new one shares, as strict as before.
