# full-hub-forgets-past-peers: a hub whose disk had been full never saved a phone's list of peers

**Status:** fixed.

**Found by.** An independent check of full disks.

**How it showed.** A phone left its list with a hub whose disk was full. The hub got room, and was restarted. The restored phone got the old list back, and answered without an acknowledged write.

**Cause.** The list was marked as saved before the save, whose error was dropped.

**Fix.** A deposit counts as saved only once a save has succeeded, and a failed save is tried again until then. The notes of progress share that code.

**Test.** `TestAListOfPeersThatCouldNotBeSavedIsSavedOnceThereIsRoom` in internal/node.

**Cost.** A replica whose disk is full tries a small write five times a second.
