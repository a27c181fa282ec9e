# Gaining, losing and dropping a group

**The problem.** Following was built and tested for a device with one group. A test with two showed three faults, and a check from outside a fourth.

## A gained group was called synced before it had come

A device takes no group that it does not know to be its own, or any member could fill its disk. But a list is in causal order, so the new grant comes *after* the group's
history. The phone fetched 20,000 operations, passed them all over, reached the end of the list, and answered `synced` with no rows. The list was opened again 3 s later.

| option | why not |
| --- | --- |
| Let the grant pull in its ancestors backwards, as it already could | Right, and still the fallback. But it fetches everything twice, the second time in full form |
| Take any group that a hub or one of its coordinators offers | They could grant it anyway, but a grant is signed and can be revoked. An offer leaves no trace |
| Remember the grant once it has been seen, and open the list again | Needs no new message, and still fetches everything twice |
| **The sender shows the reader its grant first** (73f4949) | One new message, `Granted`, checked as credentials are. Nothing is passed over |

Only the last was built. "Caught up" is now kept for each group on each link, where it had been one flag that never went back.

## A device never heard that it had lost one of two groups

The revocation is in the lost group, which its peers stop listing to it at once. A device that had lost *all* its grants was served up to its revocation, and one that kept another was not.
A last operation for each group in one list would have touched every path that filters. So the reader asks for the withheld group alone, for one list, and the sender
treats it as a former member of that group. My first version could open lists for ever, on a device narrowed to exactly the group that it had lost. An independent check found that.

## Rows that are not followed went on showing

They were frozen, would never get a later revocation, and came with `synced: true`. I first meant only to document that. It is a wrong answer, so they are hidden (9e561aa).

Treating their operations as cancelled would have been the least code in the tables, but the change stream, dry runs and `explain` would all have reported it. Instead the fold
keeps merging those rows, and leaves them out of the app's tables. I expected to put them back from their merge state as it stood. `verify` disagreed at once: a cascade finds its children
through the app's indexes, and so had missed the hidden ones. They are now judged afresh, as after a migration that changes a foreign key.

## Dropping

Positions are everywhere in the log's records, so a group cannot be cut out in place. The repair path could have rebuilt the log from a salvage file, but it waits for peers, and loses
request ids and times of arrival. So the replica stops, copies what it keeps into a draft log through the ordinary checks, and commits by writing one file (9ce07bb). The test
cuts the power, kills the process and fails the disk at every call in turn. The price is that positions go back, and that the replica is away for about as long as a `verify`.

There is no way to force a drop past a write that no peer has. A revoked volunteer's last writes may never be taken, and that device must then start a new folder.

## What the simulator found

`sim chaos --groups` (656433f) failed 2 seeds of 2,600, for one reason that has nothing to do with groups. A record was put together on a parent that was still being checked. That
copy was withdrawn, its name came to stand for another branch of the same key, and the child was admitted on that. One seed blamed an honest link, and in the other the log refused to save (ee922f4).
I do not know why the plain variants had missed it. The likeliest reason is that forks here are long chains, so that many names are ambiguous at once.
