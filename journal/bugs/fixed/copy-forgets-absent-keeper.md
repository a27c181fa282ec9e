# copy-forgets-absent-keeper: a copy did not wait for a peer that had been away for ten minutes when the copy was made

**Status:** fixed.

**Found by.** An independent check of restores, on real processes.

**How it showed.** A hub was copied while one of its two phones was off. That phone later took a write. The restored hub answered without it, and said that it was synced.

**Cause.** The wait went by `peers.json`, which forgets a peer after ten minutes.

**Fix.** The floor lists every member that has ever synced with it, until the member is revoked: see [the one rule](../../one-rule-for-old-disks.md). A folder of an earlier build begins with those in its `peers.json`.

**Test.** `TestACopyWaitsForEveryPeerThatHasEverKeptItsWrites` in internal/testing/acceptance/catchup removes `peers.json` from the copy.

**Cost.** One save of the floor for each new peer, up to 256.

**An independent try at breaking it.** Restores beside a stale member, also of a d1b82ab3 folder and with no journal; those waited, but not for a peer that had only run `sync`, one that had dropped the group, or any peer after an earlier --accept-old-disk. A key whose grant was cancelled was waited for without end.
