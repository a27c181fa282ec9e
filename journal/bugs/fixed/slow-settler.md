# slow-settler: a correction on a device with a slow clock lost to another settler's copy of the write

**Status:** fixed

**Found by** an independent check of conflicts, on real processes.

**How it showed.** Two devices applied one insert. The one whose clock was ten minutes slow then corrected the row, and every replica ended with the old value.

**Cause.** A settler dated its copy by the earlier of the write's time and its own clock, so the two copies had different times.

**Fix.** Every copy has the write's time, and a later write of the row is lifted above it.

**Test.** `TestACorrectionOnASlowClockBeatsAnotherSettlersCopy`.

**Cost.** The copy of a write from a fast clock keeps that clock's time, even if its author is revoked later. Writes that have seen the copy still beat it.
