# wipe-deletes-carried-cancelled-work: `wipe` deleted the only copy of another device's cancelled write

**Status:** fixed.

**Found by** an independent check of `wipe`.

**How it showed.** A carrier had the only copy of a lost phone's write, which a revocation had cancelled. Its wipe ended well, so no `recut` could bring the write back.

**Cause.** The wipe shared the drop's list, which has only the device's own leftovers. A drop sets the others aside in a file, and a wipe keeps nothing.

**Fix.** A keeper must confirm every leftover that ends a chain. See [the rule](../../what-a-wipe-lists.md).

**Test.** `TestAWipeKeepsCancelledWorkThatTheDeviceCarries` in internal/testing/acceptance/values. `TestNoStoryOfWipesShrinksWhatTheDisksHold` in internal/testing/stories searches for the kind.

**Cost.** A device that has a thief's work which its keeper lacks needs an export or `--abandon-writes`.
