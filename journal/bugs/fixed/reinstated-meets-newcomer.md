# reinstated-meets-newcomer: a device that was granted again and a new one never synced with each other

**Status:** fixed.

**How it showed.** One had been revoked and had a new grant. The other was enrolled after the revocation, and neither had heard of the other's grant.

**Cause.** A reader shows its credentials to an unknown sender only if that proves to have read the genesis, and only a `Refuse` had the proof. A former member
gets a list that ends early instead. The newcomer rightly shows nothing to a key that it knows as revoked.

**Fix.** A list that ends early is preceded by `Insider`, which has the proof, and the reader then shows its credentials. A device that was reinstated by a
*withdrawal* has no later grant to show. That case is [withdrawn-meets-newcomer](withdrawn-meets-newcomer.md).

**Test.** `TestADeviceThatWasGrantedAgainSyncsWithANewcomer` in internal/testing/sim/opening_test.go. It fails without the fix with "after ten minutes neither
has anything of the other's". It is the first reproduction, under a new name, and now passes.

**Cost.** One more message.

**Attempts to break it.** An independent check tried the other ways to be reinstated: a withdrawal, the revoker's revocation, and a withdrawal of the granter's. All three still kept the devices apart, and are fixed: [withdrawn-meets-newcomer](withdrawn-meets-newcomer.md).
