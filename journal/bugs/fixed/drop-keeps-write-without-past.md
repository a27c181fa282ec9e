# drop-keeps-write-without-past: a drop set the device's own write aside without its parents

**Status:** fixed.

**Found by.** An independent check of drops saw it once. A test then repeated it.

**How it showed.** A laptop wrote after a hub's write, and dropped the group on that hub's word. The hub was lost. No replica could import the laptop's write from `dropped.*.ops`, so a saved write was lost.

**Cause.** The file kept the past only of writes whose authors had not heard of the drop. The device's own writes, and cancelled ones, were kept alone.

**Fix.** The file has all of the group up to the last operation that has to stay.

**Cost.** A device that has lately written in a group frees little space by a drop, until its owner removes the file. Files of earlier drops stay as they are.

**Test.** `TestADropKeepsThePastOfTheDevicesOwnWrite` in internal/testing/acceptance/catchup.
