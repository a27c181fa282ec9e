# Checking the promises from outside

**The problem.** The engine's tests share its authors' assumptions. The promises needed a check that knows only the documents and the
binary. [docs/promises.md](../docs/promises.md) has the result. This is why it looks as it does. The options that lost were reasoned about, and not built.

## Knowing what a read should have been

- *Invariants in the workload*, such as sums that must balance. Cheap, but it sees only what the workload's author thought of, and little of how clashes merge.
- *Comparing replicas at the end.* It passes when all of them are wrong alike, and says nothing of reads on the way.
- *A model, stepped through each replica's own log.* Chosen (b64c119). Every answer carries a position, and the change stream says which operation is at
  each, so there is exactly one right answer to every read. It cost a second decoder and a second state hash. Those also test protocol.md: both agreed with
  the engine on the first run in which they were compared.

Positions change their meaning when a log is replaced, so a record is cut into *eras*. While a log is damaged the replica may renumber at any
moment, and reads in that span are held only to the constraints. Trying them against the eras on either side would not be sound: the operations
between the damage and the cut are in neither.

## Knowing what a disk held

A replica that lost an acknowledged write gets it back from its peers within milliseconds, and then looks innocent.

- *Start it alone, read it, and restart it with its peers.* Then the real start never faces a crashed folder.
- *Export from a copy of the folder.* Chosen. It costs a second recovery for each crash.

A kill leaves the page cache whole, so it cannot show a missing fsync. On one machine, `strace` makes every fsync fail instead, and
nothing new may then be answered, shown or acknowledged. Only a power cut tests that the right bytes were synced.

## What went wrong in the checker

- The liar read only the start of each frame, because protocol.md said both "one message in each frame" and "one or more". 10 of its first 89 attacks were
  not heard. The document is mended. Without the valid operations that go with each attack, those would have passed as refusals.
- It sent a fork's branches without their ids, and the check reported that a valid operation was not shown. The protocol says that such entries carry ids, so
  the liar was wrong. It now gives them where it demands to be heard, and still leaves them out in a flood of forks.
- A client repeated a plain `INSERT` after its replica had lost its disk, and the check reported the 409. The API says that request ids go with the disk. The
  statement is now an upsert, so that a retry which is wrongly run twice is saved, and seen.
- "Damaged tables" sometimes found no `tables.db` to damage, after a kill, and was counted anyway. It now picks a file that exists, and half of the time stops the replica cleanly first.

I expected the first runs to find wrong answers under mixed faults. They found none, and missed a bug that three real machines showed at once: on loopback,
dials never crossed. Links are now slowed while every replica restarts. The one bug that they did find, a panic in the HTTP server after a refused
import, showed only because a valid import came next on the same connection. Since then any panic in a replica's log fails the check.

## Trying to read another group

A group's operations must reach nobody else, by any path. The first attack on that looked for two chains' names in the messages that it knew to carry names.

- *One attack for each path, each with its own test of the answer.* It finds only leaks in the fields that its author thought of.
- *One reader that asks for everything, and a search of every byte that it gets.* Chosen (68dbf35). The secrets are all that the hub's export has in the group, each known by its id, its signature
  and its name. A message that is added later is searched without anyone thinking of it. What varies is the key's history, since that is where the rule is subtle: which
  revocation ends a key's reading, when it has had several grants.

Two true members run the same script and must be told of the secrets. Without them, a reader that had stopped understanding the protocol would pass.

I expected a leak where a thief in another group gives a revoked key a new grant and revokes that too, so that "the revocation that ended its last grant" moves to the present. There was none.
The search did need two exceptions, both by design: the ids in marks, and a replica's own credentials. Nothing else can prove membership to another group.

## What the rebuilt engine's first full check found

The short forms passed, and the full ones did not (3ddc4c8).

- **The checker was wrong once.** It demanded that a revoked key's further writes are never stored, also from a file, and an import now keeps them on purpose. The short form
  plays each attack by one delivery, and had never drawn that one. Now they must be stored, be cancelled, and reach no other replica.
- **A stale write did not wait for every branch of its key.** It showed once in 1,056 starts. The record had the lacking branch's length, which suggested the cause, and a case of two seconds then
  showed it every time. A failure that is rare under random faults is worth a scripted case before anyone tries to mend it.
- **A restarted replica took nothing from its peers for 55 s.** The record showed which operation it lacked and that it had all the parents, but not why. So the check now saves each
  replica's status, metrics and goroutines when one stalls.

The dumps showed thousands of operations that were ready and never admitted. I first blamed the mass invalidation, since both stalls came in that scenario. A plain run with long pauses and liars then stalled twice, which ruled that out.
The cause was a search for the parent rule that never finished (6596b7b).

The judge was wrong twice more, each time by assuming more than the protocol says.

- With groups, it demanded of every replica the cancelled operations in the root whose only live descendants are in another group. It now judges each replica by what it follows, and so can demand its hash too.
- It took a write's parents for what its SQL had read. A slow write runs on an earlier snapshot, so a recount that changed nothing is now judged by any state that was shown during the request.

## Checking a store that the workload did not reach

The store gained a log-structured tree of merge states, and a log that is filled with zeros ahead of its end. The check passed on both at once, and that said little.

- **Its rows all fitted in the cache.** A few dozen hot rows and an append-only diary never make a replica read a merge state back from its disk. `-stock` (6a236d8) adds to counters all over
  150,000 rows, so that a state which was lost or is stale changes the hash at the next status. The model had to stop visiting every row for every hash.
- **No fault left a hole.** A kill keeps every write, and the power cuts at hand drop every unsynced one. In a file that is already long enough, a real disk may keep a later sector and lose an earlier one.
  The fault "torn writes" (7ac6b73) makes such files. Mixing two copies of a folder is sound only if no fsync ended between them, so the first copy is taken while the replica is paused, and its fsyncs fail from then on.
  Holding them up for ever did not work: `strace` then hangs with the killed process.
- **The power cuts had no control.** A patch that removes the fsyncs would need someone who reads the engine, and goes stale. A seccomp filter makes them do nothing in any build. On five machines the control
  lost 885 answered writes in its first cut, and the same binary without the filter lost none in 40 (a92385e).

I expected the zeros to be the trouble, and the store held under all three. What failed was elsewhere:

| what broke | shown by |
| --- | --- |
| Eleven keys that nest their forks kept three replicas apart for 32.9 s | `scenarios -only nested-forks -replicas 3 -rate 20` on 3 cores, at a92385e |
| A thief with no allowance, who revokes and withdraws 2,500 times a second, held up its own revocation for over 57 s | `scenarios -only stolen-coordinator`, at a92385e. Three replicas had passed it |
| With groups and discovery, a replica with an empty disk caught up with the root, from a peer of another group, and then wrote to its own group before it had that. It forked its key | `run -groups -discovery -replicas 4`, at 7ac6b73 |

The checker was wrong once. It took a folder that had been emptied, and had not yet been sent the genesis, for one that cannot be read. Now such a folder holds nothing, and is judged as that.

f172090 and dcfe4f1 were written for the first two. At 753c946, with six replicas on 8 cores, the nested forks agreed in 1.4 s and the thief's revocation showed in 5.4 s. The run on 3 cores was not repeated.

The third was too rare under the usual faults to show whether it was mended, so it got a run of its own, with nothing but restores:
`run -groups -discovery -replicas 4 -deliveries 0 -faults "empty disk,old disk"`. At 7e4cbaa that broke `catches-up` 3 times in 391: a replica answered, unsynced, less than a second after its start.
The engine was wrong, and eb43986 mended it. With the judge unchanged, the promise then held 778 times at 753c946.

## A case that was a coin toss

At 753c946, `scenarios -only contract,eavesdroppers` reported `write-fate` broken. A member and then the founder had given one `UNIQUE` value to different rows while apart, and the member was never told that it had lost.

The record was not kept, so I played those writes 40 times, and read both devices' rows and change streams.

| the greater id | times | the row that both showed | who was told |
| --- | --- | --- | --- |
| the founder's | 22 | the founder's | only the member |
| the member's | 18 | the member's | only the founder |

That is what [the protocol](../docs/protocol.md#unique) says: claims are ordered by depth and then id, and time plays no part. The two writes have one depth, and their ids differ from run to run.
The case had borrowed its expectation from the one for an overwritten column, where the later write does win.

- *Accept either winner, and demand that the other is told.* That would pass an engine that broke ties in the wrong way.
- *Work out the loser from the protocol.* Chosen (d874af3). The writes are the same. Both streams are now read, up to a later write, so the winner's silence is checked too, and so are both devices' rows.

The new case passed 60 times in 60, of which the member won 31. It failed 8 times in 8 behind each of three proxies: one that hides the notice, one that adds a false notice, and one that shows the other row.
A new case should be played many times before it is trusted, since one pass says little when ids decide the outcome.

## A planted bug that seemed to hang

The run with `no-signature-check` did not end in the time that it was given. It was not stuck. With that patch, some attacks' valid operations never show, and the checker waits 30 s for each of them in turn.
The forgeries had been shown within the first three seconds, as `judge` found from the unfinished record.
