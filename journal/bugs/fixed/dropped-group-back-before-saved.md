# dropped-group-back-before-saved: a policy change went ahead before a dropped group's work was saved again

**Status:** fixed.

**Found by.** A run of CI at 96fb09b.

**How it showed.** `TestAGroupThatWasLeftOutCountsAsUnfollowedUntilItHasBeenFetched` failed once: the founder dropped a policy, and the south's task did not show. Later it repeated once in 900 runs on a busy machine, and never in 900 with the fix.

**Cause.** The group counted as fetched once its old heads were admitted from a peer. A change that was drafted before they were in the log would not keep them.

**Fix.** They must be in the log.

**Test.** `TestADroppedGroupIsNotBackUntilItsOldHeadsAreSaved`, in internal/node, holds that moment open.

**Cost.** None known.

**Attempts to break it.** An independent check raced a revocation or a migration against the group's return 16 times, and it held. Beside it were two older bugs, [cancelled-head-blocks-revocation](cancelled-head-blocks-revocation.md) and [newcomer-syncs-dropped-group](newcomer-syncs-dropped-group.md).
