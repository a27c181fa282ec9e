# stick-restore-waits-again: a restored device with no peers waited again once a file had brought back its later writes

**Status:** fixed.

**Found by.** An independent check that attacked the fixes to catching up, on real processes.

**How it showed.** A device that trades only by files was restored, and served once with `--accept-old-disk`. A file then brought back its later write. At its next restart it answered `catching_up` without end.

**Cause.** Such a file shows that the folder was old. Since the fix of [peerless-restore-answers-at-once](peerless-restore-answers-at-once.md), that made it wait even with no peer.

**Fix.** A folder remembers that its owner has accepted it. It then waits, and its commands warn, only if it knows of a peer. A copy of it does not inherit that.

**Test.** `TestADeviceWithNoPeerHasToAcceptItsRestoreOnlyOnce` in catchup_test.go fails without the fix with "it does not answer".

**Cost.** Folder: a field in `catching-up.json`.

**Attempts to break it.** An independent check killed the accepted run and then brought the later write, and the device answered. A copy of that folder waited, also after a kill, and so did its key with only `catching-up.json`.
