# old-label-stays-shared: a value that was shared under d1b82ab3 stayed shared after its keeper was revoked

**Status:** fixed.

**Found by** an independent attempt to break the rule for last copies.

**How it showed.** `sync` ended well with the only copy on the phone.

**Cause.** The labels of that build name no keeper.

**Fix.** Such a value is unshared, once a row is seen to name it, until a peer says again that it keeps the value.

**Test.** `TestALabelThatNamesNoKeeperIsNotShared`.

**Cost.** After the upgrade, a device's first `sync` needs a peer that has or takes its values.

**An independent try at breaking it.** The keeper was revoked, and the author killed, before the upgrade from d1b82ab3, beside an old hub with a cache; the value was unshared, and sync failed.
