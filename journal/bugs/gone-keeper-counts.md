# gone-keeper-counts: for a week after its only keeper has lost its disk, a photo still counts as shared

**Status:** open.

**Found by** an independent check of erasable values.

**How it shows.** A photo's only keeper loses its disk, and the author then syncs only with devices that have a cache. `unshared` is 0 and `sync` ends well, though the author has the last copy.

**What is fixed.** It used to last for good, and to follow a wipe too. A keeper that is wiped now says farewell on its links, which takes its word back. Any other keeper's word lapses when no audit has renewed it for a week, and at once when its key is revoked. `TestAKeepersWordLapsesUnlessItIsRenewed` in internal/values shows that.

**Why the rest is open.** A keeper that has lost its disk says nothing, as does one that is switched off. Counting a value only while its keeper is linked would make `sync` fail, for every old photo, on each phone that meets only other phones or hubs with a cache. Revoke a device that is lost.

**Test.** `TestBugAValueIsUnsharedOnceItsKeeperHasLostItsDisk` in internal/values.
