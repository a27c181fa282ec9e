# wipe-skips-cancelled-group: `wipe` deleted unsent writes in a group whose grants were all cancelled

**Status:** fixed.

**Found by** an independent check of `wipe`.

**How it showed.** A lead opened a group and was revoked from before that. A member's `wipe` then ended well, though no peer had her write.

**Cause.** The wipe went through the ledger's groups, which leave out a group with no live grant and no head.

**Fix.** It goes through the log's chains. See [the rule](../../what-a-wipe-lists.md).

**Test.** `TestAWipeKeepsUnsentWritesInAGroupThatIsWhollyCancelled` in internal/testing/acceptance/values.

**Cost.** One look at the end of each chain.
