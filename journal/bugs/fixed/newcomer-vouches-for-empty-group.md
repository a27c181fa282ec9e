# newcomer-vouches-for-empty-group: a hub took a group for complete on the word of a phone that had fetched it from that hub

**Status:** fixed.

**Found by.** An independent check of restores, on real processes.

**How it showed.** A hub that lacked the south enrolled a phone there. Both then called the south synced and empty, and `keep_all` cancelled a volunteer's work. A wiped hub forked its key.

**Cause.** A follower that was not whole settled a partition if nothing was known to be missing. Its word can be circular.

**Fix.** Only a whole follower fills a partition. The other kind counts only for a restored copy that was filled before and has yet to answer. `--give-up-lost-work` fills a partition that has only such followers.

**Test.** `TestANewcomerDoesNotVouchForAGroupThatItsHubLacks` in internal/testing/acceptance/catchup.

**Cost.** If no whole follower is left, or the opener of a group has never met a follower, the group works but is not synced until an owner gives that word. The status says so. An emptied disk then waits for its owner.

**A wrong guess.** At first the word lasted for one run. The floor's search left 291 of 6,000 stories stuck, since the owner restarted before any follower had linked.

**An independent try at breaking it.** Groups opened by sync and by file, and a newcomer at a hub that lacked its group; these held, until --give-up-lost-work was given for a loss in another group. Followers that had all once been narrowed stayed unsynced.
