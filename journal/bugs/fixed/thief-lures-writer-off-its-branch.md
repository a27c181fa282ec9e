# thief-lures-writer-off-its-branch: a thief with a copy of a key could move the owner's device onto the thief's branch

**Status:** fixed.

**How it showed.** While [thief-redirects-trace](thief-redirects-trace.md) was attacked. A thief added one operation to a steward's branch, and signed a longer branch beside it. The steward's next write continued the thief's branch, or traced it from another partition. Keeping through that write kept all of the thief's branch, and cancelled the steward's earlier work.

**Cause.** A writer knew its own branch only by a tip that it had written itself, and otherwise took the longest.

**Fix.** It finds the last operation that it wrote on any branch, and takes the longest branch through that (`ownTip` in ledger/write.go). The trace goes by the same operation.

**Test.** `TestAThiefCannotLureADeviceOffItsOwnBranch` in internal/core/ledger/revoke_test.go. It fails without the fix with "the owner's first write is cancelled".

**Cost.** A write by a forked key reads the key's operations that have arrived since its last one. What a thief adds on top of the owner's branch is still in the past of the owner's next write there, as on a chain that has not forked, and is kept with it.

**Attempts to break it.** An independent check ran it with a copied key, with and without groups, and it held across a kill and the loss of the indexes. Once the owner's last write had come back through a repair or a restore, the next one followed the thief's branch, which is [repair-lets-thief-lure](repair-lets-thief-lure.md).
