# Answering for the groups that are whole

## The problem

A replica that lacked something in one group answered for none. A hub whose own write in the south had decayed refused the north. So did a restored hub whose south [had no member left](bugs/fixed/retired-group-stops-restored-hub.md).

## The rule

Once the root is whole, a statement runs if it plainly names whole groups. If the folder still waits for another group, it is not `ready` or `synced`, and refuses every other call.

## The options

| option | result |
| --- | --- |
| Answer everything, and name the unsynced groups | Most calls cannot name them: see [old-hub-answers-unmarked](bugs/fixed/old-hub-answers-unmarked.md) |
| Watch which rows a statement reads | Not built. The rows that matter are the missing ones |
| Read the ranges from SQLite's program | Not built. It would allow joins, but would rest on the planner's choices |
| **Go by the text: one table, and the partition column equal to literals or parameters** | Anything that is not plainly so is refused. The same reading already finds a query's sole row |

The fence goes by the positions of snapshots. With a flag, a transaction that began before a group came back would have read the group as empty once the flag was cleared.

## A wrong guess

The first form also answered for the north while a keeper of the south was away. I knew that the root might lack a later write, and took that for a small price. An independent try at breaking it showed two wrong answers within twenty minutes:
[whole-group-misses-own-root-write](bugs/fixed/whole-group-misses-own-root-write.md) and [widened-keeper-goes-unasked](bugs/fixed/widened-keeper-goes-unasked.md). So that part was taken back.

No rule can have both. Take two histories from one backup. In one, the hub deletes a shelter while only the south is linked. In the other it does nothing. With the south away, the restored hub gets the same bytes in both,
and the north's right rows differ. So while any keeper is away, no group is known to be whole.

## No narrower form is safe

That proof needs a hub that can delete a shelter. So each way of ruling such a write out was looked at.

| answer for the north if | why it fails |
| --- | --- |
| the table has no foreign key into the root | The lost root write may be a revocation or a policy, which cancels rows of any table |
| the hub has no right to write in the root | It may have been granted one after the backup, and the absent keeper may alone have that grant |
| the absent keeper may read only the south | It may have been granted the north since, and have the hub's write there: widened-keeper-goes-unasked |
| every member who can grant has been asked | Founders sign offline, so the absent keeper may itself have submitted their grant |
| a peer hands back a note of progress that is no later than the backup | A note bounds the lost disk from below. The hub may have gone on with the absent keeper alone |

Each rests on the restored root, which is the very thing in doubt. A damaged log is different, since its journal names all that it had. That hub already answers for its whole groups with peers away.

## What it costs

A restored hub answers nothing until every past peer is back, or its owner speaks. Each statement reads one atomic pointer, as before.
