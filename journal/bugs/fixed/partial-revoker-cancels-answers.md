# partial-revoker-cancels-answers: a revoker that did not follow the group cancelled answers with no flag

**Status:** fixed.

**Found by** an independent check of the fixes to procedures.

**How it showed.** `revoke --keep-live --partial` of a decider said that nothing here would be cancelled, and a confirmed answer went back to pending.

**Cause.** The guard took no rows for no harm.

**Fix.** The guard also refuses to end the deciders' role, or a higher one, in a group that the device does not follow.

**Test.** `TestARevokerThatDoesNotFollowTheGroupNeedsTheFlagToo`.

**Cost.** Such a revocation takes `--yes`, even if the key has no seat.
