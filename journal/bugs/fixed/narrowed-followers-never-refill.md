# narrowed-followers-never-refill: a group stays unsynced if every follower has once left it out

**Status:** fixed.

**Found by.** An independent try at breaking [the one rule](../../one-rule-for-old-disks.md), on real processes.

**How it showed.** Two hubs each ran once with `--follow north`. The south then stayed unsynced, and `keep_all` was refused, until an owner gave `--give-up-lost-work`. The status now says so.

**Cause.** The fix of [newcomer-vouches-for-empty-group](newcomer-vouches-for-empty-group.md), which is kept because that bug cancelled saved work. Only a whole follower fills a group, and none is left.

**Fix.** A row remembers that it was filled before it was left out. A statement says so, on a link that has the feature, and two such followers fill each other if neither knows of anything missing.
A follower is also filled once it has been level with every other member who may read the group.

**Test.** `TestFollowersThatHaveAllLeftAGroupOnceSyncItAgain` in internal/testing/acceptance/catchup.

**Cost.** The floor is version 3, and the wire has its first feature. A group that an earlier build has left out has no such record.

**An independent try at breaking it.** Two hubs, each with an unsent write in the group, were narrowed and killed twice; both became synced there, with all rows.
