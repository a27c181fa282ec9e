# empty-keeper-counts-as-asked: a restored device took an emptied peer's refusal for proof that the peer had none of its writes

**Status:** fixed.

**Found by** an independent check of restores.

**How it showed.** A desk's write had reached a van through a laptop. Both were restored, the laptop from its key alone. The desk answered without the write as soon as the laptop linked, and forked its key.

**Cause.** A peer that refused to let the device read counted as asked. An empty peer refuses until it has the grant.

**Fix.** Only a stranger's refusal counts so. A member is asked once it lets the device read, and its own wait then holds the device as any other's does.

**Test.** `TestACopyDoesNotGoByAKeeperThatHasLostItsWrite` in internal/testing/acceptance/catchup.

**Cost.** A past peer that goes on refusing holds a restore until the owner accepts it.
