# give-up-waives-other-groups: giving up a loss in one group let a newcomer vouch for another

**Status:** fixed.

**Found by.** An independent try at breaking [the one rule](../../one-rule-for-old-disks.md), on real processes.

**How it showed.** A hub gave up a write that was lost in the north. In a later run a new phone vouched for the south, and `keep_all` cancelled saved work there.

**Cause.** The rule's first form let the word waive every unfetched group for good.

**Fix.** The word fills only a group in which the replica has already been level with a follower. At a hub it does so only if there is nothing else to give up.

**Test.** `TestAHubThatGivesUpADoubtInOneGroupFillsNoOther` in internal/coverage.

**Cost.** An owner may have to give the word twice. It still covers every known loss in the followed groups at once.
