# synced-without-reinstated-write: the first read said synced, and lacked a live write that followed a withdrawal

**Status:** fixed.

**How it showed.** A revocation was withdrawn while a device was off, and that key wrote. The device's first read was `synced`, and the write came some seconds later.

**Cause.** A withdrawal counts only once it is saved, so a write in the same batch was passed over as unwanted. An entry that was passed over counted as settled.

**Fix.** A list that has passed something over is level only if all that was admitted is saved, and the grants have not changed since it started. Otherwise it is opened
again after half a second.

**Test.** `TestAReplicaIsNotSyncedWhileItHasPassedOverALiveWrite` in internal/node/revival_test.go, which is the first reproduction. It fails without the fix with "the
first read is synced, and has 0 rows".

**Cost.** Such a start takes half a second longer.

**Attempts to break it.** An independent check revoked three writers who had 300 cancelled writes each, and withdrew the revocations 0, 200 and 400 ms apart, with a reader in their group that was stopped. Its first read was never synced without all 900 rows.
