# stale-source-completes-part: a half-filled disk answers once it has caught up with a member who has less than it has

**Status:** open.

**Found by.** A tester, by reading, beside [handed-prefix-completes-part](handed-prefix-completes-part.md). The author of that fix showed it in a test.

**How it showed.** A new device had half of the north when its hub went away. It linked to a member who had been filled before those rows were written, and answered with the half.

**Cause.** A folder records the grade of the source that began a download, and not how much that source had. The stale member fetches the half, and then looks like one who has it all. The answer is one that any device could give that has been offline.

**What was tried.** Only reasoning. The source could state its heads, or a count, for the reader to wait for. But a member who lies could then name what does not exist, and a head may be cancelled before it comes. So an honest member who is whole must be able to overrule that, and the stale member is one.
The heads do settle it for a device that has left the group, since that fetches nothing there. That was built.

**Test.** `TestBugAHalfFilledDiskTakesAStaleMemberForItsSource` in bug_stale_source_completes_part_test.go is expected to fail, with "it answers with".
