# wipe-trusts-one-liar: `wipe` deleted the only copy of a write on one member's bare word

**Status:** fixed.

**Found by** an independent check with a lying peer.

**How it showed.** A member of the lowest rank said yes to each `Confirm`, and had kept nothing.

**Cause.** Only values needed a trusted keeper.

**Fix.** Operations need one too. See [the rule](../../what-a-wipe-lists.md).

**Test.** `TestAWipeTakesOnlyANamedMembersWordAndTakesBackItsOwn` in internal/testing/acceptance/values.

**Cost.** A wipe needs `--to`, unless it links to a founder who can act alone.
