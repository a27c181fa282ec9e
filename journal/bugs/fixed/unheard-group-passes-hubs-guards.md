# unheard-group-passes-hubs-guards: a restored hub cancelled work in a group of which it had not heard, and forked its key there

**Status:** fixed.

**Found by.** An independent check of restores, on real processes.

**How it showed.** The opening of the east had been cancelled, so only another hub could tell of it. A wiped hub said `unsynced_groups: ["*"]`, and still took a stricter policy. A new grant there counted as opening the group.

**Cause.** The guards went only by the groups that the log knows.

**Fix.** While a hub that is old may lack such a group, the guards count it, and a grant opens nothing. Catching up with another hub ends that, and so does the owner's word.

**Test.** `TestAnOldHubThatMayNotHaveHeardOfAGroupCancelsNothingThere` in internal/testing/acceptance/catchup.

**Cost.** Those refusals.
