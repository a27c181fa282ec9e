# cut-off-peer-vouches: a device whose only peer was cut off by a raise called itself synced

**Status:** fixed.

**Found by.** An independent check of upgrades.

**How it showed.** The peer's build lacked the new rules, so the peer heard of no later write. The device said `"synced": true` on that peer's account.

**Cause.** Such a peer does not say that it waits, and released builds never will.

**Fix.** The device goes by the rules number in the peer's greeting. A peer that a raise has cut off makes neither the root nor a group synced. It still counts as asked by a restore.

**Cost.** After a raise, a device with no upgraded peer is not `synced`, and its `sync` fails.

**Test.** `TestAPeerThatARaiseHasCutOffMakesNobodySynced` in internal/node.

**An independent try at breaking it.** Only the first case was run again; the device was not synced, and `sync` failed.
