# narrowed-followers-never-refill: a group stays unsynced if every follower has once left it out

**Status:** open.

**Found by.** An independent try at breaking [the one rule](../one-rule-for-old-disks.md), on real processes.

**How it showed.** Two hubs each ran once with `--follow north`. The south then stayed unsynced, and `keep_all` was refused, until an owner gave `--give-up-lost-work`. The status now says so.

**Cause.** The fix of [newcomer-vouches-for-empty-group](newcomer-vouches-for-empty-group.md), which is kept because that bug cancelled saved work. Only a whole follower fills a group, and none is left.

**What is left to try.** Have a statement say that its sender was once filled, and let two such followers fill each other. That needs a feature on the wire. Going by the replica's own past alone would let a newcomer vouch again.

**Test.** `TestBugFollowersThatHaveAllLeftAGroupOnceNeverSyncItAgain` in internal/testing/acceptance/catchup/bugs_test.go.
