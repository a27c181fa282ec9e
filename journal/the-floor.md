# The floor: a replica records what it lacks

## The problem

A replica recorded *that* it lacked something, and not *what*. It guessed the rest from whoever it happened to meet, in 46 booleans and seven files: two grades of source, lists of unfetched, unmet, old and cut groups, dropped heads with their grants, proofs, and six kinds of note in an export. Revocations, exports and the device's own chain rested on the guess.
By title, 122 of the project's bugs came from that mechanism, and 20 of those from a fix of another. Eleven were open. Five more turned up in an hour with no liar. Among them, a shelter behind a slow line never answered after an ordinary restart, and a hub with a full disk vouched for a restored phone, which then forked its key.

## The options

| option | result |
| --- | --- |
| Go on patching | Each fix added a case. Under a sketch of those rules, a seeded search found eleven of the open bugs again |
| Believe every head that a source states | Exact among honest devices, but any member could stop every newcomer by naming a head and leaving |
| Let an unproved claim delay answers for a fixed time | A half-filled folder then answers from its half when the time is up, which is the bug |
| Periodic marks of the groups' heads in the root | They lag, can be invented, and would cost each phone about 4 MB a day if hourly. Not built |
| A fresh chain or key for each restore | A fork already is a fresh chain, and a new key needs a superior in reach. Not built |
| **The floor** | Believe every head, but let any whole follower outweigh all that no superior has said. A superior could revoke the device anyway, so its lies add nothing |

docs/protocol.md has the rules, under "Statements". `internal/coverage` is those rules with no clock and no I/O. The node adds the timers, which only put off settling and opening.

## The search

The tests of `internal/coverage` play seeded stories among seven devices, one of which lies, over the real package and its encodings. The judge sees every disk, and asks the floor only what a user could. The node, the engine and the log are stood in for, so their timers and torn writes are left to [the search over real nodes](stories-of-real-nodes.md).
`go test ./internal/coverage -stories N` plays 500 to 800 stories a second. At db5110f2, 500,000 stories broke no promise. About 4% of them met one of four known limits, which the judge counts apart.

The rules had passed 2,000,000 stories as a model. In porting them I made five changes that looked harmless, and the search refused each:

| my change | what broke | stories |
| --- | --- | --- |
| Keep listening until the floor opens, even where it is filled, so that settling need not wait | A liar makes a whole partition of a cut log not whole | 1,383 of 30,000 |
| Let a whole file that covers the log clear any unnamed loss | A newcomer answers from a part, after its source lost its floor | 1 of 40,000 |
| Ignore a member's proof of a write that the owner has already accepted as lost | A later cut opens without that write | 1 of 150,000 |
| Wait for any half-fetched group, in case the device's grant is at its end | A liar names a head in a group that the device will never follow, and so never settles | 2 of 150,000 |
| Open only the narrowed groups that the log knows of | A working device stops when it hears of one of its groups. My first fix missed a device that was open already | 5 of 150,000, and then 3 of 500,000 |

So the floor tells an unfinished download, which a covering file ends, from somebody's loss, which no file does. It waits for a group that it does not follow only on a superior's word.

A run with `--accept-old-disk` may cut in a partition that it has never filled, if nothing is known to be missing there. It is the only way to change a policy when a group has no follower left.
The judge allows that for the accepted run alone, and only while no statement says that the partition is whole.

A disk in a story can have room for the floor and not the log, or for neither. A restart may forget what the replica learnt while it could save nothing, since no design could keep that. A judge that forgets nothing objects in 34 of 10,000 stories.
These faults were planted to see that the search finds them:

| fault | stories of 10,000 that cut or export a part as whole |
| --- | --- |
| A replica that cannot save says that it follows | 56. Three fork a key |
| An accepted run cuts though something is missing | 119 |
| The acceptance outlasts its run | 30 |

The first 100,000 stories with those events had five findings. In four the judge was wrong: it expected a file to count though the disk had refused part of it.
The fifth was real, and needed no full disk. A hub opened each of its groups in turn under `--follow`, and then followed all. It was open already, so it was never opened for every group, and hearsay in a new group stopped its answers. `Refresh` now opens such a floor for good.
After both changes those stories broke no promise, and nor did 100,000 fresh ones (`-first-story 8000000`).

## The five seconds

The old gate waited for any peer that was delivering, since an unnoticed old disk looks like a good one. That wait had no end behind a slow line: with HQ writing 2,000 times a second into 1 Mbit/s, a shelter refused every call for as long as HQ went on.
Now the start ends when every peer has answered, or after 4.5 s. In the same run the shelter takes its first write after 4.6 s, and says `"synced": false`. The gate lost its measure of progress, its count of members, and its proofs, which are now entries of the floor.

A second laptop that restarts beside the shelter still refused a call just after the shelter's first write. It had been started 0.4 s later, and answered 4.7 s after its own start.

What that gives up is the rolled-back disk that has written nothing since its snapshot. No peer holds a signature that would show it, so it would answer after 4.5 s with less than it once showed. The next section takes that back.

## Notes of progress

A device signs its generation and the length of its saved log, and leaves that with each member every five seconds. The member hands the latest back when a link opens, before any list. A note that is ahead of the folder makes it old.

| choice | why |
| --- | --- |
| The counter is the log's length | It is durable already, so a note costs no fsync. The generation grows before a cut or a drop shortens the log |
| Generations are ordered, not random | A snapshot may be from before the last drop. With random ones it could not tell a later generation's note from a retired one's |
| The generation is retired when the note is heard, and not once the folder has caught up | Being old is saved in the same write, so nothing is lost, and there is no state in between |

It was added to the search first, with a liar that replays any note ever signed. With notes ignored, 8 of 10,000 stories answer after a rollback though a later note was handed back. With no retiring, 1,382 of 10,000 are stopped by a note that they were never rolled back from. The search also showed that losing the floor loses the generation, so one more note can stop such a folder after its owner has accepted it.
A note does not catch a rollback of under five seconds' progress, nor one after which the log has grown past the note before any holder links. Until a holder links, the disk answers as an offline one.

**I had hoped that notes would let the start's rounds and the doubt go. They do not.** A note shows that a folder is old, and both of those mechanisms answer another question: whose word is enough?

- The doubt keeps an old folder from taking the word of a peer that may itself have missed the device's later writes. Take two runs from one copy, with the same peer linked. In one, an absent hub has a later write and a later note. In the other it has neither. The copy is handed the same notes in both.
- The rounds keep a replica from taking the word of a peer that has just started too. When a phone and its relay are rolled back together, the relay's notes are rolled back with it.

I tried it all the same, with notes in place and both waits switched off. Eight of the 24 tests in catchup_test.go then failed, each the test of a fixed bug, such as a copy that answers without its own acknowledged write, and a ticket that works twice. So the question stays, and only puts off the floor's steps. One [roll call](roll-call.md) now answers it, and cannot delay a start beyond its 4.5 s.

## What a replica that cannot save says

It states that it follows nothing, waits, and has the greatest rounds and doubt, so no peer settles with it or counts it as company. That holds only while it has or is offered operations that it cannot save. One whose only failed save was a local write is still level, and would otherwise stay unsynced until somebody next wrote.

## What got stricter

- A restored key writes in a group only after meeting a follower of it.
- A folder that is opened offline no longer answers if it is old. The commands still do, since they ask first.
- A file for which the reader lacks parents leaves its heads missing in an unfilled group, until they come or a whole follower is met on a link.
- Accepting an old disk no longer makes a loss final, and moving the salvage file away no longer accepts one.
- A hub that hears of a new group makes no default cut until a follower's statement has come, which takes a round trip.

## A backlog that outlasts the overtime

The first build ended every wait for a delivering peer after a minute, and deleted the measure of backlog with the old gate. An independent check of the deleted tests found what that cost, with no liar.
A phone that was level with a stale neighbour said that it was synced after 60 s, and vouched for others, while its hub was still delivering days of work. `node/lag.go` restores the earlier rule for `synced` alone, and delays no answer.

## A group that was filled while it was empty

The first build was deaf in every filled row. A hub that had filled an empty group then took a cut member's file as that group's first operations, ignored the statement, and passed the prefix on as whole. 4376b9f1 did not, and the test that says so had been changed to fit.
The test is back as it was, and the floor has two more clauses. A file is heard wherever the log is empty, since that file is the group's real first download, and an owner chose to import it. A row that waits on a source's word goes on listening, since only a statement can outweigh that word.
Without the first clause, 134 of 10,000 stories cut or export a part as whole. Without the second, one does.

To mark the row unfilled instead looked simpler. But a file from a member that lacks nothing, and was merely never filled itself, would then cost the only whole follower its standing. Links stay unheard, or any member could stop an empty group.

## What is left

[One rule for old disks](one-rule-for-old-disks.md) has since replaced the outweighing of what a folder had, the deafness of a working replica, and the commands' exception.

The file `new-key` stays. The design had `id` write a floor in its place. But 4376b9f1's manual tells owners to write that file for keys that they make elsewhere, so it must be read in any case, and a floor would be a second way to say the same.
