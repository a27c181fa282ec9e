# first-write-unsyncs-group: a synced group can be unsynced for a moment when its first write comes

**Status:** fixed.

**Found by.** The author of the fix of [restored-together-answer-unsynced](restored-together-answer-unsynced.md), of which this is what remains.

**How it showed.** With a build that widened the race to 150 ms, one run of the outside check in 21 failed. A replica was ready and synced, and then answered unsynced just after its start (P33). No row was wrong.

**Cause.** A member that first writes in a group says that it has begun the group, which counts at once, and that it has the whole, which is believed later.
A replica that has met no source of the group, and saves the write in between, holds a part.

**Fix.** A group that is synced stays so for up to 5 s after it becomes a part, once in a run, if no final source has begun it and a member still vouches for it. The word of the whole comes within that time.
`TestGroups` had then failed once in CI with the same signs, which was taken for this bug. Its record was not kept.

**Test.** `TestAGroupStaysSyncedWhenItsFirstWriteComes`, in internal/node.

**Cost.** A replica that was already synced with a peer, which then really begins to download the group from a provisional source, says so for up to 5 s more.

**Attempts to break it.** An independent check ran 24 random rounds in which three devices filled one group from a hub or a leaver over links that were cut, and from each other, with writes and kills. Polled ten times a second, none called a part synced, so the grace was not seen to hide a download. The race itself was not widened.
