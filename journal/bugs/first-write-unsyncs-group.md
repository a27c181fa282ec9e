# first-write-unsyncs-group: a synced group can be unsynced for a moment when its first write comes

**Status:** open.

**Found by.** The author of the fix of [restored-together-answer-unsynced](restored-together-answer-unsynced.md), of which this is what remains.

**How it showed.** With a build that widened the race to 150 ms, one run of the outside check in 21 failed. A replica was ready and synced, and then answered unsynced just after its start (P33). No row was wrong.

**Cause.** A member that first writes in a group says that it has begun the group, which counts at once, and that it has the whole, which is believed later.
A replica that has met no source of the group, and saves the write in between, holds a part.

**What was tried.** Only reasoning. If a synced group stayed synced, a replica whose peer begins a real download would call a part of it synced.
The first word would have to say that the sender began the group by writing in it. That changes the protocol, and was not built.

**Test.** `TestBugAGroupIsUnsyncedForAMomentWhenItsFirstWriteComes` in internal/node/bug_first_write_unsyncs_group_test.go is expected to fail.
