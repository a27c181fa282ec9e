# working-hub-passes-on-part: a working hub passes on a damaged member's part as whole

**Status:** open.

**How it showed.** A member wrote four tasks, and its log was then cut after the second. It gave the two to a hub that had a task of that group already, in a file whose statement said that more was missing.
The hub's next file said that the group was whole, and a new device answered from it with three tasks of five. Given the member's own file, the new device would have waited. Nothing was erased, and each task that showed had its whole past.
4376b9f1 does the same, by file and also by link.

**Cause.** A row of [the floor](../the-floor.md) is deaf once its first download is over, so that no peer's bare word can stop a working replica. The hub is left as it would be if the member's link had broken after two tasks.

**Fix.** In part. A file that brings a group's first operations is now heard, even if the group was filled while it was empty. `TestAFileWithTheRestCompletesAGroupThatACutLogBegan` shows that.

These options for the rest were argued, and not built:

| option | why not |
| --- | --- |
| Hear every link | An honest member who has lost two tasks looks like a liar who names two that never existed. Any member could make every hub unsynced, and stop every newcomer |
| Hear every file | A member whose owner has accepted a loss states it in each later file. No file excuses anything, so where sticks are the only path, every importer would be unsynced until its own owner gave the work up, and again after the next file |
| Pass the ids on, and go on working | The hub stays synced, but each newcomer that it serves waits for work that may never come. One member's file would stop every enrolment through that hub |

**Test.** `TestBugAWorkingHubPassesOnAPartAsWhole` in bug_working_hub_passes_on_part_test.go is expected to fail, with "it answers with".

**Cost.** A member who lies in the first file of a group, or a first file that is cut short, leaves that group unsynced on the importer until the rest comes, a whole follower links, or the owner gives the work up.

**Attempts to break it.** The floor's seeded search judges the part that is fixed. Nobody else has tried yet.
