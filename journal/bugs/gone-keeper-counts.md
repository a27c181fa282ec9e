# gone-keeper-counts: for a week after its only keeper has lost its disk, a photo still counts as shared

**Status:** open.

**Found by** an independent check of erasable values.

**How it shows.** A photo's only keeper loses its disk, and the author then syncs only with devices that have a cache. `unshared` is 0 and `sync` ends well, though the author has the last copy.

**What is fixed.** It used to last for good, and to follow a wipe too. A keeper that is wiped now says farewell on its links, which takes its word back. Any other keeper's word lapses when no audit has renewed it for a week, and at once when its key is revoked. `TestAKeepersWordLapsesUnlessItIsRenewed` in internal/values shows that.

The status now counts as `unconfirmed` each value whose keeper is not linked, unless a linked peer keeps it, and `sync` warns of those. `TestAValueIsUnconfirmedWhileNoLinkedPeerKeepsIt` shows that. It tells the owner all that the device can know, but is no fix.

**Why the rest has no fix.** A keeper that has lost its disk sends nothing, and so does one that is switched off. The author has the same bytes in both cases, so any count of `unshared` is wrong in one of them.
Counting a value only while its keeper is linked would be wrong in the common case: `sync` would fail, for every old photo, on each phone that meets only other phones or hubs with a cache.
Nothing is deleted on that count. A `wipe`, a drop and a release each have a keeper read its copy afresh, and any linked peer that keeps values fetches this one. So the photo is lost only if the author's disk fails too. Revoke a device that is lost.

**Test.** `TestBugAValueIsUnsharedOnceItsKeeperHasLostItsDisk` in internal/values.
