# working-hub-passes-on-part: a working hub passes on a damaged member's part as whole

**Status:** fixed.

**How it showed.** A member wrote four tasks, and its log was then cut after the second. It gave the two to a hub that had a task of that group already, in a file whose statement said that more was missing.
The hub's next file said that the group was whole, and a new device answered from it with three tasks of five. Given the member's own file, the new device would have waited. Nothing was erased, and each task that showed had its whole past.
4376b9f1 does the same, by file and also by link.

**Cause.** A row of [the floor](../../the-floor.md) is deaf once its first download is over, so that no peer's bare word can stop a working replica. The hub is left as it would be if the member's link had broken after two tasks.

**The first fix** was in part. A file that brings a group's first operations is now heard, even if the group was filled while it was empty. `TestAFileWithTheRestCompletesAGroupThatACutLogBegan` shows that.

An import now warns when the file's writer says that it lacks operations which the importer lacks too. The member raises `incomplete` until the work is back or given up.
A hub that hears of the loss only by link is not told, and nor is the new device. Each has what it would have if the member had written the last two tasks offline.

**Why no fix seemed possible.** The test's own steps are also an attack. A thief with any member's device writes four tasks, changes one byte of its log, and exports. It needs no other program. The hub gets the same bytes from the thief as from an honest member, so no proof can tell the two apart: not the member's signatures on the lost tasks, nor its note of progress, nor a receipt from a puppet.
If the new device waits in the honest case, it waits in the thief's, for tasks that will never come. Every member can write in the root, so one stolen phone would stop every enrolment and every restore, against P109. A time limit on the wait gives the same three tasks later.

An independent check tried to refute that, and built four rules. Each ran 4,000 stories of `go test ./internal/coverage`:

| rule | result |
| --- | --- |
| A working replica hears what any link says it lacks | It stops working on a peer's word in 1,859 stories |
| It hears that only from its superiors | The same in 615. Nor does that reach this case, in which the member is the hub's junior |
| It goes on working, and passes on the ids that links and files say they lack | A device never answers, though it is linked to whole followers, in 333 stories. In 349 one never recovers though nothing is lost |
| The same, for files alone | No finding, and it would make this new device wait. But the search ends each story by linking all devices, and a hub that passes such ids on is not whole in its files. Where sticks are the only path, one member's file would stop every enrolment through that hub, and spoil the hub's own backups. The next file would do so again after the owner had given the work up. A member who came by link would be passed on as before |

The last is the nearest to a fix. It was refused because it lets a bare claim take away a working hub's power to vouch, and the wait brings back no task.

**Fix.** All four rules made somebody wait. Under [the one rule](../../one-rule-for-old-disks.md) the hub keeps the member's word as a *doubt*, from a link as from a file, and passes it to the devices that it fills. They answer and write, but do not say that they are synced, and an alert names the member or the hub.

**Test.** `TestAMembersWordOfALossClearsSyncedAndStopsNothing` has links, and `TestAMembersLossStopsNoWorkingHubWhichIsToldUntilABackupBringsItBack` has files. Both are in internal/testing/acceptance/catchup.

**Cost.** A thief can keep its peers, and the devices that those fill, from saying that they are synced, until it is revoked. A doubt goes no further than that, and a device that is working already takes none at second hand.

**A fault of the fix.** A replica took a peer's echo of its own loss for a doubt, and named that peer. `TestAStalePeerDoesNotSyncADroppedGroup` showed it now and then, and `TestAReplicaDoesNotDoubtTheEchoOfItsOwnLoss` in internal/coverage always does.

**An independent try at breaking it.** A member with a cut log told a hub of its loss; the hub cleared synced, and still answered, enrolled, exported and revoked that member.

**Later.** The same rule let one liar keep every newcomer from being synced, as [false-head-spreads-to-joiners](false-head-spreads-to-joiners.md) tells. A hub now passes on only what a delivering member or another hub has told of, and the two tests demand that this member's word stops at the hub.
