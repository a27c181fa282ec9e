# wipe-deletes-last-founders-key: `wipe` deleted the only founder's key on a device that was behind

**Status:** fixed.

**Found by** an independent check of `wipe`.

**How it showed.** A laptop was made the sole founder while it was off. Its wipe linked to a peer that knew, and deleted the key.

**Cause.** The key was checked once, before any link was up, and not at all with an empty log.

**Fix.** The wipe probes its peers, and checks the key and the keepers again under the locks that stop the node. It refuses an empty log unless the key is new. See [the rule](../../what-a-wipe-lists.md).

**Test.** `TestAFounderIsWipedOnlyOnceItIsRetired` and `TestAFolderThatHasLostItsLogIsNotWipedWithItsValues` in internal/testing/acceptance/values.

**Cost.** One more round trip. A wipe that abandons its writes waits five seconds if it is on the network and finds no peer.
