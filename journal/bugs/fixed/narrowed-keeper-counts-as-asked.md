# narrowed-keeper-counts-as-asked: an emptied hub answered before a keeper had handed over a group that it leaves out

**Status:** fixed.

**Found by.** An independent try at breaking the fixes for old disks, on real processes.

**How it showed.** For about a second the hub read without its own write, and a write then forked its key.

**Cause.** A keeper counted as asked once it had brought the groups that it follows. It hands over the others a little later.

**Fix.** Such a keeper offers its heads in those groups as the link opens. It has not been asked while one of those is missing, for up to 30 seconds after its last offer.

**Test.** `TestAnEmptiedHubWaitsForWhatANarrowedKeeperHandsOver` in internal/testing/acceptance/catchup.

**An independent try at breaking it.** A restored and an emptied hub whose peers could not reach each other, and a lost revocation; no old answer came.
