# idle-accept-covers-later-rollback: `accept-old-disk` on a healthy replica switched off its later checks

**Status:** fixed.

**Found by.** An independent reading of the code for old disks. A test with played links then showed it. It was not tried on separate processes.

**How it showed.** The owner gave the word to a replica that waited for nothing. A member then showed a write of the device's own that the folder lacked, and the replica went on answering without it.

**Cause.** The word marked the whole run as accepted, whether or not it had ended a wait.

**Fix.** A word that finds the floor open, not old and lacking nothing leaves the run unaccepted. It still allows a cut in a group that was never fetched.

**Cost.** An owner who speaks before the replica has noticed a rollback has to speak again.

**Test.** `TestAWordGivenToAHealthyReplicaAcceptsNoLaterSignOfAnOldDisk` in internal/node.
