# stale-source-completes-part: a half-filled disk answers once it has caught up with a member who has less than it has

**Status:** fixed.

**Found by.** An independent check, by reading, beside [handed-prefix-completes-part](handed-prefix-completes-part.md). The author of that fix showed it in a test.

**How it showed.** A new device had half of the north when its hub went away. It linked to a member who had been filled before those rows were written, and answered with the half.

**Cause.** A folder records the grade of the source that began a download, and not how much that source had. The stale member fetches the half, and then looks like one who has it all. The answer is one that any device could give that has been offline.

**What was tried before the fix.** An attempt on [lost-source-leaves-members-waiting](lost-source-leaves-members-waiting.md) had a folder record who began its download. Two rules were built on that, and neither was kept.

- *Nobody completes a download while one of its sources is absent.* The test then passes. But a member who has everything can no longer stand in for a hub that has gone, so a new device waits without end beside it. `TestTwoHalfFilledDisksCompleteEachOther` and `TestAHandoverCompletesADownloadOnlyIfItHasAllThatHadCome` fail.
- *While a source is absent, only a member that has brought something completes it.* The test passes, and so do those two. But the answer is back as soon as the stale member has one offline write of its own, which a test showed. And a device that has had every operation, and lost its source before word of that came, would wait beside a whole member.

A third was only reasoned: the source states its heads, or a count, for the reader to wait for. That is exact among honest members. But a liar can deliver a few writes of its own, name more, and leave. The reader then sees just what it sees here, so any one member could keep every new device from answering.
The two cases look alike, and the answer is the milder harm: it has all that the stale member has, and is the one that this member itself gives once it has fetched the half. A device that had never met the hub would rightly answer with less.
The heads do settle it for a device that has left the group, since that fetches nothing there. That was built.

**Fix.** A source states its heads before its operations, and [the floor](../../the-floor.md) keeps them. No member outweighs the heads of a superior, which is any key that could revoke the device. An absent source that is no superior looks like a liar who named more than exists, so a complete member lets the device answer. At first the source's heads were then forgotten. Under [the one rule](../../one-rule-for-old-disks.md) they stay as a doubt: the device is not synced, and an alert names the source.

**Test.** `TestAHalfFilledDiskDoesNotTakeAStaleMemberForItsSource` in internal/testing/acceptance/catchup/stale_source_test.go. It failed before the fix. `TestAHalfFilledDiskIsNotSyncedOnAStaleMembersWord` has the source that is no superior.

**An independent try at breaking it.** A half-filled device was killed, and met a stale member with an offline write, by link or first by file, and was killed again; it refused reads until the hub was back, and then had all 402 rows.
