# sync-leaves-photos-behind: `sync` gave an emptied hub the rows and no photos, and ended well

**Status:** fixed.

**Found by** an independent check of values.

**How it showed.** 0 of 6 photos were on the only peer, and none counted as unshared.

**Cause.** A mark in the label said "shared" for good.

**Fix.** The label names the keeper, and each new link begins with an audit of what the peer keeps. `sync` waits for it. See [the rule](../../custody-of-values.md#who-keeps-an-authors-value).

**Test.** `TestAValueIsUnsharedOnceItsKeeperHasLostItsDisk`, `TestAValueIsUnsharedWhileANewHubAwaitsIt` and `TestAValueIsUnsharedOnceItsKeeperIsRevoked`.

**Cost.** Two kinds of message. On each new link, at most 45 bytes for each own value, and a round trip for each 160.

**An independent try at breaking it.** Sync to a hub that was restored from a copy and still waited; it got the row and the photo.
