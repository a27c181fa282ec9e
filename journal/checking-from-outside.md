# Checking the promises from outside

**The problem.** The engine's tests share its authors' assumptions. The promises needed a check that knows only the documents and the
binary. [check/README.md](../check/README.md) says how it works, and [docs/promises.md](../check/promises.md) has the result. This is why it looks as it does. The options that lost were reasoned about, and not built.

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
- **The power cuts had no control.** A patch that removes the fsyncs would need knowledge of the engine, and goes stale. A seccomp filter makes them do nothing in any build. On five machines the control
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

That is what [the protocol](../docs/protocol/tables.md#unique) says: claims are ordered by depth and then id, and time plays no part. The two writes have one depth, and their ids differ from run to run.
The case had borrowed its expectation from the one for an overwritten column, where the later write does win.

- *Accept either winner, and demand that the other is told.* That would pass an engine that broke ties in the wrong way.
- *Work out the loser from the protocol.* Chosen (d874af3). The writes are the same. Both streams are now read, up to a later write, so the winner's silence is checked too, and so are both devices' rows.

The new case passed 60 times in 60, of which the member won 31. It failed 8 times in 8 behind each of three proxies: one that hides the notice, one that adds a false notice, and one that shows the other row.
A new case should be played many times before it is trusted, since one pass says little when ids decide the outcome.

## A planted bug that seemed to hang

The run with `no-signature-check` did not end in the time that it was given. It was not stuck. With that patch, some attacks' valid operations never show, and the checker waits 30 s for each of them in turn.
The forgeries had been shown within the first three seconds, as `judge` found from the unfinished record.

## Following rules 2

The check founded its own database with a genesis of rules 1. So it went on passing after rules 2 had landed, while its runs under load tried none of them.

**The model.** The old one kept a row's state after each write, and undid states when a write came out of order. With lives, one insert or verdict can move any earlier update to another life.

- *Keep such states for each life.* That needs a second set of rules for when they are void, which is where a model goes wrong. It was not built.
- *Fold a key afresh whenever one of its writes changes, and only the lives that exist.* Chosen. It reads like the protocol's text, and judging 4,900 operations and 15,000 reads takes under 4 s.

It was written from protocol.md alone, and agreed with the engine at its first run: under rules 2, under a raise amid faults, and on folders of the first release. In that run 806 of 8,734 changes named several lives.
One sentence can be read in two ways: "has the row's latest value", of a `SET NULL` column, may mean the same write or an equal value. The model takes the same write, and no run has disagreed.

**What had become weak without failing.**

| what | why | now |
| --- | --- | --- |
| kills and torn writes | A save is fsynced in the journal alone, and the page cache outlives a kill, so the log never lacked anything | Half of the replicas live on an ext4 image. A copy of the image has only what was fsynced. Five cuts took 27 bytes to 43 kB from the log, and lost no write |
| liars as readers | Their greeting named rules 1, and such a reader's list ends early in a database of rules 2 | They name rules 2, and also ask for statements |
| damage in stories | They now stop the replica first, or the journal would mend the log | One more story damages the log after a kill, and demands every write back with no peer |
| an export's statement | The decoder passed over it | Its signature is checked |

The image is copied, and not shut down by ext4's own call for that. A mistaken path would shut down the machine's file system.

**A rule that changed.** The judge allowed no unsynced answer within 5 s of a start. A replica now answers as soon as it has what a member had, and says `"synced": false` while another peer is still delivering.
An empty disk did so after 2.7 s, and broke the rule 13 times. The replacement asks what such an answer holds: it must lack nothing that all the peers had shown. The same record holds under it.
The first answer of an old or empty disk is now held to that too, however late it comes. Before, an unsynced one after 5 s was not judged at all.
The planted bug for this rule only rewrote `synced`. It now makes reads `stale`, and is caught.

**What it found.** None lost data or gave a wrong row.

- A founder whose folder had a replica could not co-sign a succession. The warning that a proposal lacks a succession named the proposal itself.
- `tidewatch_conflicts` took 0.6, 1.9 and 6.3 s of processor time after 250, 500 and 1,000 deletes, with nothing to list. It showed because every story now compares that table between replicas.
- For a moment after a cut log was whole again, the replica answered queries, and refused an export as if work were lost.
- `run -seed 6 -groups -replicas 4 -rate 30 -deliveries 0 -duration 150s -faults "empty disk,old disk,full disk,damaged log,power cut,partition"` destroyed both copies of a group's tail in one round. Both members then waited to the end.
  That is [lost-source-leaves-members-waiting](bugs/fixed/lost-source-leaves-members-waiting.md). The run was left as it is, so any run with groups can meet this. A story shows that one owner's `--give-up-lost-work` frees both.

## After the work on cost

`SEED=211 check/all` ran at ad493553, on a share of 8 cores at a load average of 70 to 120, and had 129,522 writes answered. [docs/promises.md](../check/promises.md) has the three runs that did not hold.
`restores` and `upgrade`, which had failed at 6107a1cc with other seeds, held. The runs that destroy disks lost 33 operations of which no other disk had a copy.

To tell a slower build from a starved one, `floods` and `eclipse` were each run once more, with the same binary and seed, and free to use any core. That does not undo the misses.
Nested forks took over 35 s three times and 16 s once, and then 0.6 to 1.0 s. `eclipse` had stopped at an operation with 4,096 grants, which the records show live on all three replicas within 15 s.
To describe such an operation takes 100 ms of processor time, and `Agent.Shows` waits for a second, so we take it that those calls timed out. That limit is unchanged.

In `own haste` (seed 222, four liars, at 323c2314) the replica caught up in 8.5 s. The check had not finished judging the record after nine minutes, and was stopped, so that run has no verdict.

Three new parts were then given hostile inputs.

| part | how | result |
| --- | --- | --- |
| `core/sigbatch` | All 3,844 pairs of 62 points as key and R: of small order, of mixed order, and not canonical. S plus multiples of the order. Errors that cancel each other. With and without the field's assembly | Always the library's verdict. It is kept as `edge_test.go` |
| `store/btree` | 140 random workloads over 14 shapes of key, with collations, `DESC`, partial and expression indexes, records around the size that overflows, deletes, migrations and restarts. `integrity_check` and queries with and without indexes, on the writer and on an importer | No fault, and all 138,045 rows were as in SQLite 3.40. A planted fault in comparing numbers was caught. The search is not kept, since it needs a build whose `verify` runs `integrity_check` |
| erasable values | A device that was revoked in one group and went on asking, under both rules numbers | [A leak](erasable-values.md#what-went-wrong), which is fixed |

In a first batch of those workloads, a column with no type that was added with `DEFAULT 2.0` read as 2.0 here, and as the integer 2 in SQLite 3.40. We took that for the old SQLite's fault, and used 2.5.
By reading, the audit in `verify` hashes a table's rows, and does not compare its indexes with them. That matters more now that we write the indexes ourselves.

## After the second round of work on cost

The main changes to signatures, the wire, the locks, the tables and the log since 96742fc5 were read for wrong answers. None was found. These tests were added:

| part | test | planted faults that it catches |
| --- | --- | --- |
| hints | Every spelling of the right x, of its negative, of its product with √−1, of zero and of one, on each edge point and on its forged negative | The sign is read from a hint that is not reduced |
| tables of multiples | 32 keys fight over one set of slots on four goroutines. Each key's negative shares its tag | A table serves a key that differs in its last byte |
| guides to B-trees | Keys with zero bytes, long shared starts, and numbers around 2⁵³, beside plain SQLite, also with almost no room for guides | A zero byte is not escaped. 2⁵³ is taken for exact. The earlier test of edited trees passed with both |
| the step's lock | Three replicas take slow writes, impatient copies of those, past views and histories at once, also under the race detector | none was planted |

The tests of `sigbatch` also passed as WebAssembly, for 386, without assembly, and without ADX. That was before a batch began to mend its hints.

Reading found one hazard. The pager kept a copy of a page that `Tidy` had moved, which was harmless only because a publish always follows. It now drops that copy.
Our own test of guides missed the fault at 2⁵³ until its numbers were drawn closer together. The rewriting of the browser's module was not reviewed.

### Two full runs

`SEED=511 check/all` ran at be0efd26, on a machine that was busy with other work. Eight runs held, and these did not:

| run | what happened | cause |
| --- | --- | --- |
| `raise` | A folder refused a backup after torn writes and a power cut | The check's. Tearing rewrote every file, so the folder passed for a restored one, and had not caught up yet. Only files that lose a sector are now rewritten, so the replica gets no such warning |
| `restores` | `sql` refused to write to a restored backup | The check's. That backup was made in the middle of catching up, and knew of a write of its own that it lacked. That one refusal is now allowed, and only for such a backup |
| `floods` | Two replicas did not take their nested forks within 30 s | Probably the disk. In a second run, two replicas spent 52 s each in 864 and 1,625 saves, and missed the 30 s twice. The one in memory spent 1.8 s. So nested forks need too many saves for a slow disk |
| `eclipse` | The victim had not caught up after 35.8 s | [crowded-row-slows-writes](bugs/crowded-row-slows-writes.md) |

To find the last cause, all three replicas were held to one core, and each build met the liars of its own check:

| build | caught up within 30 s | times |
| --- | --- | --- |
| 4376b9f1, which has rules 1 | 5 of 5 | 5.0 to 13.5 s |
| ad493553 | 0 of 2 | |
| 96742fc5 | 2 of 7 | 12.3 and 16.2 s |
| nine commits between that and the next | 0 of 9 | |
| ec35af83 | 0 of 8 | |
| ec35af83, under rules 1 | 4 of 4 | 6.0 to 8.1 s |
| ec35af83, on any core | 4 of 4 | 2.3 to 7.5 s |

Each insert of a liar's one row begins a life. Going over those lives was 29% of a profile on three cores, seven seconds into the attack. These runs are too few to say whether ec35af83 is worse than 96742fc5.

We first blamed a change to choking, since 96742fc5 took 6 s in three runs of three. That comparison was void: the liars used the newer encoding of parents, which that build cannot read.

The same lives kept the check's model busy for over twelve minutes. It now visits only each life's own writes, and takes 18 s. On the record of `raise`, every read and hash still agrees with it.

`SEED=611 check/all` then ran at 32a8f2f5, with the machine to itself, and had 100,653 writes answered. Eleven runs held, and nested forks agreed within 5.1 s. `eclipse` missed again, by about 8 s.
The runs that destroy disks lost 44 operations of which no other disk had a copy. The three changes to the check have had no independent check.

## Real power cuts, after the journal and values

**The question.** Since the last real cut, a save is fsynced in the journal alone, values have files of their own, and folders can be encrypted. Does a machine that loses its power
still hold every write and value that it answered or acknowledged, also when all its peers lose theirs in the same moment? One machine can only imitate that for a few folders. Five machines of two cores can answer it.

Three databases ran side by side on each machine for 175 s, at 471123cc, with the processors 75% busy. The power was cut at one machine, then at two, at one behind a partition of 30 s, and four times at all five.
One of those four came 5 s after a restart, and one with 100 ms of round trip, 2% loss and disks of 400 operations a second. That makes 24 cuts.

| `machine` | answered | result |
| --- | --- | --- |
| seed 711, with 428 attacks | 19,729 writes | All held, and none was lost. One hash came 0.35 s after the last write |
| 712, `-groups`, with 423 attacks | 14,802 writes | The same, in 0.34 s |
| 713, `-values` | 7,359 values | Each disk alone had its saved rows and values. All five ended with the 3,648 named values and one hash, and each had erased those that it had deleted |
| 715, `-no-fsync`, one cut of all five | 4,811 writes | The control was caught: each disk lacked hundreds of answered writes |
| 716, `-values -no-fsync` | | Caught on all five, by a lost row. So no control shows a lost value by itself |

The cut that came 5 s after a restart struck the runs of values while they were still judging their copies, so they have 19 verdicts on disks. Any fsync on those machines also saves every rename, so a missing fsync of a directory would not show.
A first attempt ran nothing, since the binaries had not reached the machines.

## Nested forks on a slow disk

`floods` had missed its 30 s twice on a busy disk. To tell the product from the machine, `strace` delayed every fsync of all three replicas. Both builds ran side by side, once for each delay, each under its own check.

| delay | 4376b9f1 | d1b82ab3 |
| --- | --- | --- |
| 40 ms, seed 521 | agreed in 7.0, 7.5, 7.2 and 10.8 s | 2.8, 3.4, 3.4 and 8.8 s |
| 200 ms, seed 522 | two replicas had not taken their own trees after 30 s, which ended the run | **31.4, over 35,** 15.5 and 16.2 s |

So the miss is real on a disk that slow, and is no regression. No answer was wrong. In the slow run a replica made about 230 fsyncs in each round, which is 46 s of a round's 52, if none overlap.
Of those, 128 were of the journal, and 60 of the file `loans`, which would be the first thing to fold into a save. Our guess that saves of 30 to 60 ms were enough to miss was wrong: the busy machine must also have been short of something else.

## Browsers

The engine's tests of browsers compare a browser's hash with a laptop's, and their liars are the engine's own. The browser's build has its own field multiplication and a rewritten module, so it needed the check's forgeries and model.

- *Wrap Chromium so that it passes for the binary.* Every run and fault would then work. But a browser makes its own key and joins only by ticket, and the judge derives every key from the seed. This was not built.
- *Use the liar and the model from the browser's tests.* Chosen. The liar only had to learn to be called.

At d1b82ab3, with the seed 701, one browser met all 199 attacks in all six ways, made 2,814 writes, and was killed 60 times with unsent writes. It took every valid operation, stored none of 1,195 forgeries, and had the model's rows and hash after each kill.
With `no-policy-check` planted, the first 40 attacks caught two forgeries.

## Where restores meet values and full disks

Four new stories held. Two first failed by the story's own fault:

- **An import skips a value whose row is deleted,** as documented. So a backup that was made between a thief's delete and its revocation has the value, and gives it back only if it is imported again after the revocation. The story now does that.
- **With no byte free, `serve` cannot write `api-addr`,** and the check did not find it. The commands did. The story now leaves 60 kB.

`run -seed 721 -groups -rules raised -replicas 4 -rate 30 -deliveries 0 -duration 200s -faults "old disk,full disk,power cut,partition,kill"` broke `full-disk` four times. All four replicas had been restored, and one was down for 30 s.
The others waited for it, as P16 demands, and the judge excused such a wait only behind a partition. The same record holds under [the mended judge](replaced-tests.md#a-fifth-independent-check). A run with the seed 723 and damaged tables too held.

## After the work on crowded rows and held writes

`SEED=741 check/all` ran at 79b481c0, at a load average of up to 130, and had 119,810 writes answered. All twelve runs held. `eclipse` took 21.5 s, and nested forks 12.9 s.
The runs that destroy disks lost 31 operations of which no other disk had a copy. These held too, each in one run:

| run | at | result |
| --- | --- | --- |
| `scenarios -seed 731`: `stolen-coordinator`, `bulk-load`, `proxy` and `uplink` | 99f7070b | agreed within 9.6 s |
| `eclipses -seed 761`, all 18 tactics, with processor time to spare | 79b481c0 | caught up in 1.6 to 5.7 s |
| `run -rules raised` amid partitions, kills and damaged tables, with the seeds 771, and 772 with groups | 9dc6e597 | 61,524 writes, and 9,835 changes that named several lives |

Four of the 15 planted bugs no longer applied, since their code had moved. They were planted again, and each was caught.

## The last check

`SEED=901 check/all` ran at 6cd92816, and all twelve runs held. The search of 100,000 new stories passed at 9a59d6c0.

Four databases then ran side by side on five machines of four cores, for 150 s, with the processors 77% busy. This time the links had 100 ms of round trip and 2% loss **throughout.**
There were 13 power cuts: of two single machines, of one behind a partition of 20 s, and twice of all five.

| `machine` | answered | result |
| --- | --- | --- |
| seed 921, with 709 attacks | 25,465 writes | All held, and none was lost. One hash came 0.42 s after the last write |
| 922, `-groups`, with 668 attacks | 17,444 writes | All held |
| 923, `-values` | over 10,000 values | Each disk alone had its saved rows and values, 13 times of 13. **The end failed:** each machine still lacked 3,641 to 4,390 of the 5,977 named values |
| 924, `-no-fsync` | | The control was caught |

**The failure is not mended, and the run was not repeated.** Each machine had moved 8 to 12 MB of values since its restart, about a minute before, and held 382 to 1,030 that no peer had.
The earlier run, which held, had lossy links only for a while, and fewer values. The likely cause is the pace of values (`internal/values/pace.go`), which starts at 16 KB a second and takes 10 ms of extra delay for a queue. That is a guess from reading.

The attack on a browser, with 1,200 attacks from seed 801, had not ended when its 25 minutes ran out. Whether it was slow or stuck is not known.

A separate check forced authors' tags, operations' tags and four hashes of indexes to collide, in 120 random histories. The replicas matched the model in all. In two, under rules 1, a writer's own write gave the wrong count.
That probably takes a tag that collides with an honest key's. It was not traced.

## Under rules 3

`check/all` ran twice beside other work, at load averages of 50 to 150. Each time ten of its twelve runs held.

| first seed, and commit | run | what broke | cause |
| --- | --- | --- | --- |
| 8100, 957e019d | raise | four writes were refused | the judge did not know [a refusal of rules 1](bugs/fixed/many-keys-clock-lasts.md) |
| | values | a sync never ended, and a restored phone waited | [killed-opener-never-whole](bugs/fixed/killed-opener-never-whole.md), and a story that gave the phone no peer |
| 8200, 0cb4a5ea | stories | the model lacked a `copied` conflict | the model was behind the rule |
| | floods | a replica did not show a tree of nested forks within 30 s | not shown. It had listed 39,000 of its operations after 18 s, on the overloaded machine |

Before that, seed 7101 with groups broke `full-disk`, because the judge did not let an emptied replica wait for a paused peer.

## The results at the first release

The manual had these when 4376b9f1 was released. Each promise's result then is in that commit's docs/promises.md.

By the 56 bugs that are open now and the runs below, of the [142 promises](../check/promises.md), **37 are broken,** 53 held, 50 held as far as they were checked, and 2 were not checked from outside.

Each row was run once, with every replica its own process. Unless a row says otherwise, `run` had `-replicas 4 -rate 30 -deliveries 1`, and `scenarios` had `-replicas 3 -rate 20`.

The last fix is 60fa8bc. After it, an independent check made `run` with the seeds 15001, 15002 and `-groups`, and 15003 with groups and only damage, kills and partitions. All held.
Of `stories -seed 15004`, 111 held, and the other shows [both-seem-revoked](bugs/both-seem-revoked.md). These were made just before [that fix](bugs/fixed/unnamed-leftover-holds-repair.md), by another such check.

| `tidewatch-check`, at e5d8aa6 | result |
| --- | --- |
| `run` with the seed 14002; 14003 and `-groups`; 14004 and `-groups -discovery`; 14005 and `-stock 2000` | all held |
| `run -groups -discovery -replicas 4 -deliveries 0 -faults "empty disk,old disk"`, at the default rate, with the seed 14007 | all held |
| the same, with the seed 12003 | **broke** `recovers` and `converges`, with the signs of [lost-source-leaves-members-waiting](bugs/fixed/lost-source-leaves-members-waiting.md) |
| `stories -seed 14006` | 111 of 112 held. The other shows [both-seem-revoked](bugs/both-seem-revoked.md) |
| `scenarios -seed 14008`: `contract` and `eavesdroppers` | all held |
| `scenarios -seed 14001`: `invites`, `cuts`, `policies`, `restores`, `revoked-replica`, `past-views`, `partial-exports` and `api-access` | **broke** `past-views` in one view of 158, by a fault of the check: its model took an operation outside the view for held. The same record holds under [the mended model](replaced-tests.md) |

Three further recorders that are not in this project also held there, with the seeds 14009 to 14011, each with its own load and checker. They put replicas under kills, cuts, disk faults, restores, drops and the operator's tools.

These were run shortly before, at e8146bf to 381e59f, and fixes followed them.

| `tidewatch-check` | result |
| --- | --- |
| `scenarios`, with the seeds 13001 and 13015: `invalidation` (one round), `nested-forks`, `stolen-coordinator`, `bulk-load`, `uplink` and `proxy` | all held |
| `eclipses -seed 13012`, all 18 tactics | all held. `own haste` took 20.8 s, and has [missed the 30 s](#where-30-s-is-missed) on a busier machine |
| `mutations -seed 13018`, two parts of three | all 27 bugs were caught. The other 13 were not run |
| a recorder, with the seed 13013 | **broke:** a client still waited 90 s after the faults. Its record was not kept. Directed runs then found [revoked-empty-disk-waits](bugs/fixed/revoked-empty-disk-waits.md), which has the same signs |

Earlier runs since b834b71 broke promises too. Each such bug has its file in [the journal](bugs/README.md), and each fault of the check its entry in [replaced-tests.md](replaced-tests.md).

**Searches.** The engine's own searches ran on fresh seeds at df002eb, and fewer at 3e4eca7. All passed but one history, which showed a fault of its harness.

| search | df002eb | 3e4eca7 |
| --- | --- | --- |
| disasters, and a failure of each call of the disk | 2,000 | 300 |
| contents under random schemas | 5,000 | 2,000 |
| the judge of thefts; the slow model | 2,000 of each | 600 of each |
| the ledger's random histories, on its fixed seeds | 1,500 | 300 |
| real replicas with groups | 500 | 300, and as many that check every claim |
| sieges in the simulator; liars that mix their tactics | 5,000; 500 | 1,000; 200 |

**Other builds.** The build of e5d8aa6 and b834b71 each refuse the other's folder, which loses nothing. Linked, they trade nothing, neither says that it is synced, and the newer logs why.

The lab was run again only for [what the fixes cost](cost-of-the-fixes.md). It was run once for each of these, at fc8614e unless it says otherwise, and at less than the bars' sizes. Every answer was right.

| `tidewatch-lab bench` | result |
| --- | --- |
| `hostile --nodes 3 --rate 100 --history 20000 --seconds 40` | Memory grew by 44 MB, and the disk by 0.05 MB |
| `equivocate --nodes 8 --links 8 --rate 100 --history 20000` | Of 50,000 branches, 5 were stored, and a replica relayed 10 kB at most |
| `storm --history 100000 --rate 500` | The revocation took 2.9 s, reads' p99 was 102 ms, and the slowest write took 334 ms. The first two miss their bars, on a machine that was 1% idle |
| `thief --nodes 3 --rate 100 --history 20000 --seconds 30` | The revocation showed everywhere in 1.35 s, where 1.3 is promised, on a machine that was 1% idle |
| `rejoin --history 200000`, at 44fbf49 | It took 33 s, 5.6 round trips and 186 MB. The first two **miss their bars,** on a machine that was 15% idle. The round trips did so at b834b71 too |

One larger run was made with the lab, at dcd424a. It was `ok`: every answer was right, and the 1,000 replicas converged 13 s after the writes stopped, on one machine and at a twentieth of the peak rate.

    tidewatch-lab bench field --nodes 1000 --rate 100 --seconds 60 --history 10000 --partition 40 --partition-at 20 --churn 10

**What one machine cannot show.** This check had no real power cut, since the page cache outlives a kill. No replica had a wrong clock, another processor or a NAT, and the links were loopback, proxies and network namespaces.
No run had over six replicas under load, and nothing here says how 1,000 fare at peak. The machine's 32 cores were shared with other work, with a load average of 20 to 250, so no time but the 30 s was judged.

### Where the documents disagreed

The list of promises ended with fourteen contradictions and seven weakenings, as they stood at b834b71. This is how each stood at the release.

| contradiction | now |
| --- | --- |
| 1, a restored ticket | A restore gives no use back. See P96 |
| 2, `UNIQUE`; 13, `ALTER CHECK` | Every read satisfies both. A row that fails a tightened `CHECK` is hidden |
| 3, a transaction with schema changes | It is saved whole, and still travels in parts: [schema-transaction-arrives-in-parts](bugs/fixed/schema-transaction-arrives-in-parts.md) |
| 4, the branches of a cut | Four, in every document |
| 5, the 403; 7, calls without a token; 8, imports that fail; 10, the winner of a `UNIQUE`; 11, how long an operation waits | The code was as P47, P132, P104, P70 and P111 say, and the wording is corrected |
| 6, options of replacements and withdrawals | They take them |
| 9, what outsiders read | A device still shows its own credentials ([groups.md](../docs/groups.md)). Other groups' devices now hear of a revocation; P130 had what is still open |
| 12, past views | Your own tables are the same everywhere. Today's forks and spending show in the system's tables, and a device sees only the groups that it follows |
| 14, drops | A peer must confirm all that the device holds of the group |

| weakening | now |
| --- | --- |
| 1, convergence; 6, floods; 7, scale | The promises stand, and are broken by the [known issues](../README.md#known-issues) that P8 to P14 named |
| 2, catching up | A folder that is known to be a copy waits for its peers. One that cannot know still answers after 5 s, unsynced, and `stale` reads answer at once. P16 had what is open |
| 3, saved writes | **Not changed.** A write is lost with its only copy, and no peer takes a cancelled one that nothing live descends from |
| 4, identical tables | **Not changed** for a full-text index's `rowid`, for leftovers, and for groups that only one follows |
| 5, causality | **Not changed.** There is no order between groups |

### Earlier runs

These were larger, and some were on separate machines, but they are of the engine at 03709bc and have not been repeated. They found nothing, although a review soon after found [many bugs](bugs).

At 753c946, one case of `write-fate` failed and was replaced (d874af3): it assumed that the later of two claims to a `UNIQUE` value wins, which [the protocol](../docs/protocol/tables.md#unique) does not say.
[The journal](checking-from-outside.md#a-case-that-was-a-coin-toss) has the evidence, and an independent check found that it is as strict.

Each part was run once, on a virtual machine of 8 cores of its own. Those marked † had 8 cores of a shared machine.
"Agreed" is the longest that the replicas took to agree after the writes had stopped, in a break or at the end, where 30 s is allowed.

| part | writes answered | attacks | agreed | result |
| --- | --- | --- | --- | --- |
| `run -seed 1` | 53,017 | 1,337 | 5.0 s | all held |
| `run -seed 1 -groups` | 77,125 | 1,355 | 5.0 s | all held |
| `run -discovery` † | 62,668 | 1,482 | 5.1 s | all held |
| `run -groups -discovery` † | 85,463 | 1,359 | 4.9 s | all held |
| `run -groups -discovery -replicas 4 -deliveries 0 -faults "empty disk,old disk"` † | 14,875 | none | 1.1 s | all held, through 64 restores |
| `run -seed 2 -replicas 4 -rate 30 -stock 2000 -deliveries 1 -duration 200s` | 31,869 | 816 | 4.9 s | all held |
| the same, with `-seed 3 -groups` | 17,644 | 507 | 5.4 s | all held |
| `run -seed 4 -replicas 4 -stock 2000 -deliveries 0 -duration 200s -faults "torn writes,kill,partition"` | 41,175 | none | 1.4 s | all held |
| `run -faults pause,stop,partition -hold 7s -rate 80 -deliveries 1 -duration 200s` | 102,885 | 1,354 | 4.3 s | all held |
| `scenarios -only invites,cuts,policies,restores,revoked-replica` | 90,920 | 1,999 | 9.7 s | all held |
| `scenarios -only invalidation` | 50,307 | 821 | 4.5 s | all held |
| `scenarios -only proxy,uplink,past-views,partial-exports,api-access` | 28,957 | 753 | 15.1 s | all held |
| `scenarios -only contract,eavesdroppers` | 22,415 | 623 | 1.2 s | all held |
| `scenarios -only nested-forks` | 16,503 | 243 | 1.6 s | all held |
| `scenarios -only stolen-coordinator` | 23,349 | 466 | 7.0 s | all held |
| `scenarios -only bulk-load -stock 300` | 20,127 | 603 | 1.3 s | all held |
| `eclipses`, all 18 tactics | 21,134 | 1,135 | 16.9 s | all held |
| `scenarios -only eclipse -replicas 3 -rate 20 -tactics own` | 3,698 | 160 | 21.4 s | all held. The other 13 tactics were not played on one database |
| five machines | 57,329 | 665 | 0.5 s | all held |
| five machines, `-groups` | 55,732 | 502 | 0.6 s | all held |
| five machines, `-no-fsync` | 65,747 | 890 | | the control was caught: `saved`, `acknowledged` and seven more were broken |

Each run on five machines had 20 real power cuts, two partitions, a pause, a slow disk, and links of 100 ms with 2% loss. No operation was lost in the first two.
The runs that destroy disks do lose the operations of which no other disk had a copy, as the promises allow: 23 in `run`, 67 with `-groups`, and 5,297 in the run of 64 restores.

**The check can fail.** `mutations` caught all its 40 bugs at 03709bc. The 15 patches for `.ci/plant` were tried at 753c946, and not again.
Of those, 14 were caught in runs that ended. The run with `no-signature-check` was stopped after
three minutes, since it waits 30 s for each of many attacks, and an earlier one had not ended either. `judge` found `nothing-bad` broken 15 times in its record so far.

**Fuzzing.** Each of the 27 fuzz targets ran for ten minutes on one core at 7e4cbaa, three small fixes earlier, and none found a failing input. Two ended with Go's own
`context deadline exceeded` as their time ran out. Those two and the sync protocol's then passed three minutes on two cores at 753c946.

### Where 30 s is missed

The [benchmarks](../docs/benchmarks.md) go where this check does not, and have the figures for the first two of these.

- Among 1,000 replicas whose machines were nearly full, one hash came 59 s after a partition at peak had healed. The writes went on for the first 30 of those.
- With groups and 20,000 processes, hubs on two overloaded machines were still behind 30 s after the last write.
- Without groups, 40,000 writers who have gone through a long surge leave a backlog that takes minutes ([the journal](too-many-heads.md)).
- Six of 10,000 simulated runs were too slow with chains of large operations. Five on phones' links spent 31 to 72 s on anything but carrying first copies, which can itself take minutes. One on a faster link took 30.2 s in all.
- In this check's own `own haste`, twelve members each feed a returning replica 1,500 valid writes a second. On a machine with a load average of 100 to 250, it took 350,000 of those in 35 s, and still lacked some of the honest 41,000.
  Beside it, ae9fc3f took 20 s once, and missed the 30 s once. On an idle machine of 32 cores, three runs each took 4.8, 6.8 and 20 s, against 3.8, 4.2 and 17 s for ae9fc3f. So such liars can keep a replica behind that is short of processor time (P8, P109). That is open as [hasty-liars-take-processor](bugs/hasty-liars-take-processor.md).
- The 30 s are counted from when writes stop. While anyone writes, a bulk load under a role with an allowance is [paced](../SECURITY.md#how-much-it-can-slow-others-down), and can take minutes.

## The check of rules 4

These are runs of `check/all`, made a few at a time while CI ran on the same 32 cores, at a load average of 70 to 300. The check's model had gained purges and barred writes, and its stories sessions, heirs, saved rows and wipes.

| run | commit | seed | writes answered | result |
| --- | --- | --- | --- | --- |
| `disks` | 7a908254 | 730421 | 796 | held |
| `authority` | 7a908254 | 730431 | 9,990 | held |
| `contract` | 7a908254 | 730432 | 4,145 | held |
| `stories`, with the first release | 7a908254 | 730451 | | 163 held. `releasedExport` still expected a restore to end without every member. It holds with the owner's word |
| `values` | 7a908254 | 730401 | | **25 held and 8 failed,** each waiting 30 s for large values. Those 8 held at a load average of 20 to 100 |
| `groups` | 7a908254 | 730411 | 16,427 | **`valid-taken` broke once:** a liar's handshake timed out |
| `raise` | 7a908254 | 730441 | 16,267 | **the same,** in the same second |
| `restores` | 7a908254 | 730422 | 8,797 | **`catches-up` broke once** |
| `faults` | 3c2ec21b | 730301 | 21,864 | **`recovers` and `converges` broke:** a repair and its `verify` took over 60 s, and the last reads over 10 s |
| `faults` | d1f769da | 730102 | | **the same repair took over 60 s** |
| `run -groups -rules 3 -released` caf34bae | 3c2ec21b | 730321 | | held |
| `faults` with only damage and kills, for 50 s and with no liars, on a quiet machine | 7a908254 | 730501 | | held, with a quarter as many operations |
| `floods`, on a quiet machine | 7a908254 | 8210 | | held |

At d1f769da, `groups`, `authority`, `disks`, `restores` and the upgrade from caf34bae held on other seeds. The eclipse attack, and the upgrade under load from the first release, were not run.

- **The early answer.** A backup had been given `--accept-old-disk`, and was then started. After 4.5 s it answered with `"synced": false`, from 859 operations, while 623 more were arriving. The manual allows that, and the judge does not, since it ignores that word. The judge was left as it is.
- **Large values crawl on a starved machine,** at some tens of kB a second. caf34bae does the same: `liars only delay a value` failed on both builds, side by side. The likely cause is the pacing of photos, which was not examined.
- **`faults` has not passed whole on this build.** Overload is the likely cause, and no control on caf34bae was run.
- **A wipe can take minutes** while its peers go on taking photos. With about a hundred new photos a second it took up to two minutes, on a busy machine.

Scripts against real processes found four faults that the runs had not, and each was fixed before 7a908254:

- A row that was saved through a view erased an addition.
- Two devices that each applied an insert and its correction lost the correction. caf34bae has that too.
- A drop made a folder pass for a restored one.
- A replacement with two roles, of which one was `REPLACEABLE`, could not write with the other.

`variants` gave 69 forms of one CSV file to caf34bae, and none was misread. That was not repeated after the import gained `--recount`.

## The check of hubs, decisions and rebuilds

The check gained phones behind real NAT on hubs that lie, a starved replica, and stories of the stream of rows, of decisions and of large migrations. Three of those were seen to fail: `phones` on a build that checks no signature,
the stream's story with a copy that drops updates, and that of decisions with one device as both decider and witness. The runs shared 32 cores with builds and CI. "Load" is the load average.

| run | held at | failed at |
| --- | --- | --- |
| `stories`, `groups`, `disks`, `starved` | 09ab9f89, and earlier commits | |
| `contract`, `upgrade` | f97ca753, 9044cead | |
| the upgrade from caf34bae | 422fbe87 | |
| `raise` | e988495d, 9044cead | |
| `restores` | 24d4674a, 9044cead | |
| `authority` | 9044cead | |
| `floods` | 9044cead at load 35; its nested forks also on two cores | 9044cead at load 160: a tree took over 30 s |
| `stolen-coordinator` and `bulk-load` | 5af8b387, 24d4674a | 422fbe87 at load 200 to 340: revocations took 40 s |
| `values` | 5af8b387; its longest story at 9044cead at load 35 | 9044cead and 422fbe87 at load 160 to 240: a device took over 30 s |
| `eclipse` | 5af8b387 in 3.5 s, beside 9044cead in 4.4 s; 24d4674a | 9044cead, 422fbe87 and 5af8b387 at load 125 to 270: 35 to 37 s, as in [hasty-liars-take-processor](bugs/hasty-liars-take-processor.md) |
| `phones` | 09ab9f89, and six earlier runs | |
| `phones -phones 120` | every fault and every read, at e988495d and 5af8b387 | the story's own five minutes at the first; the date of a contact at the second |
| `faults` | 9044cead | e988495d: a hash of zeros. 09ab9f89 at load 150: a repair of over 60 s, and an early answer |

The failures of time were run again, where they were, as controls on a quieter machine. A control that holds does not undo the failure.

- **A state hash of zeros,** while tables were rebuilt, let two different states compare equal. That was the one wrong answer, and c5213d9b fixed it. The judge now takes another hash during a rebuild only if no other heads have had it.
- **The early answer at 09ab9f89 (seed 3601) is not fully explained.** A replica with an empty disk fetched the database, and was stopped twice before it had answered a read. After its third start it answered, unsynced, without 1,314 operations.
  All those reached its peers over 48 s after the restore, but for a dozen that were cancelled. So its wait had probably ended, and the last start was an ordinary one. The judge takes a replica for old until it has answered. The judge was left as it is.
- **The earlier answer after `--accept-old-disk` was the judge's mistake.** The owner's word makes the next start an ordinary one, and the judge now knows that.
- **Wrong guess: that writes had waited 32 s in a flood.** The scenario had given up, and the check's own last kill fell within the time that it judged.
- **A contact may be dated 5 s late,** since links count silence in ticks. The story had allowed exactly 5 s, and now allows 10. With 120 phones it has not been run since.
- **Not tried:** a procedure's `UNDO`, thieves among deciders, the mirror into PostgreSQL, a hub that lies about contacts, separate machines and browsers. People and moves had one trial by hand.

**Next:** run `check/all` whole on a machine that does nothing else. Have the status say when a restored folder has ended its wait, so that the judge need not guess. Time a repair on a starved machine, which has now missed 60 s three times.

## Decisions, people, confidential values, and failures by chance

**`check/all` at 2f309bff,** all at once and beside other work, at a load average of 100 to 300. Ten runs held. The other four were run again alone, with the same seeds, at a load of 60 to 80, and then held. A control that holds does not undo the failure.

| run | what failed | why |
| --- | --- | --- |
| `eclipse` | An operation "did not reach every replica" | The checker. See below |
| `floods` | 21,000 operations took over 30 s | Each replica got 3 s of processor in 34 s |
| `values` | Three stories waited over 30 s for large values | The pacing of photos took a peer that was short of processor time for a full link. 2c1dd33f was written for that |
| `phones -phones 120` | The story's own five minutes | A hub's restore alone took 55 s |

**All fourteen runs held at 81ee1c44,** with the seeds 3001 to 3014, up to six at a time, at a load of about 75. That is the first commit on which all have held since the runs were fourteen. They had 112,127 writes answered, besides those of the stories.

**At d0458500, nine held, four missed a limit of time, and one was cut short,** with the seeds 4001 to 4014, while CI ran and the load was 200 to 260. `restores` has no verdict: I deleted its folders while it ran, and stopped a second try after 170 s, before its last scenario had ended.

| run | what failed | the control, with the same seed |
| --- | --- | --- |
| `floods` | 21,000 operations took over 30 s, with a tenth of a core for each replica | None |
| `faults` | `verify` and the repair of a damaged `tables.db` took over 60 s. The faults after that one were not played | None |
| `values` | The longest story ran out of its five minutes, in a drop | It held, at a load of about 150 |
| `phones -phones 120` | The story ran out of its five minutes | It held, at a load of about 150 |

**The new stories** found no changed answer, second winner, loss or leak. Three were seen to fail with a bug put in: an `UNDO` that gives back twice, leads who force their handovers, and a mirror that lacks some rows.

| story | runs | what it had |
| --- | --- | --- |
| stolen callers, thieves among the deciders, rival leads, and the earlier story of faults | 15, at 2f309bff | 13,324 answered calls |
| an office's routine | 3, at 2f309bff | 2,350 answered calls |
| people, contacts and the mirror | 1 each, at 2f309bff | 118 states of PostgreSQL were compared |
| confidential values | 5, at 11135bbc | 18 handles of two values, under every group and role |

The story of confidential values missed one bug, which its author found: `wipe` left their files behind. It now wipes, encrypts and erases, and fails at 11135bbc.

The stories are in `story.Long`, which CI does not play. They take up to a minute and a half each, and a story that has run only a few times may fail by chance.

**Two short cuts were compared with the build before them,** by scripts that were not kept. `tidewatch_conflicts` was the same in both builds on about 120 states of random cascades.
A CSV import that is tried on several cores refused duplicates that differ only in case, type or sign, and stopped when a grandparent was deleted in its midst.

### Where the checker was wrong

Each of these could have failed CI by chance. Running CI's own tests in a loop found one. Making one attack about fifty times as frequent found two more.

| what it reported | the cause | the proof |
| --- | --- | --- |
| An early answer, with seed 3601 | The replica had ended its wait, and was stopped before it had answered a read. The judge took its next start for one of an old disk | Its refusals ceased to say "restored" at 152.4 s, and it saved two writes. Its answer has all that the peers had at the last start at which it was old, which the judge now demands |
| An operation that was late by 30 s | The checker gave each lookup one second, and a lookup of 4,096 grants took longer every time | All three change streams had the operation within 4 s |
| A live query with two rows of one key, on every replica | The client removed rows by a digest of 32 bits, and two rows had one digest | Both rows are in the record's reads |
| Valid operations not shown, and a stranger told too much | The liar did not know the new message `Routes`, and read its fields as messages | Its list of tags had 52, and then nonsense. A short test now demands a layout for each tag in the protocol |
| A restored replica that waited for ever | A liar's statement or acknowledgement also makes it a past peer, and the first fix knew only of `Keepers` | The same seed holds with the second fix |

**Wrong guess:** I first blamed the eclipse's failure on the open bug about hasty liars, as earlier entries here have done, without reading the record. The liars had not even begun.

**A leak that the parser's mistake led to.** `Routes` was sent on every link, and an origin is the start of a hash of an author and a group. So a stranger or an outsider could learn who was writing in which group. The check now counts an origin as a name, for a stranger and for a member of another group. It failed at 5041f022, and holds since 80a7975f.

**The planted bugs.** All 15 patches were caught on commits from 8c85e4ea on, and `mutations` caught all 40 of its bugs at 8c85e4ea. `no-signature-check` now makes only the attacks on signatures, and so ends.

### The manual

The pages in docs/ went from 198 to 188 KB by deleting what another page, the protocol or the API's description already said. Nothing was moved. The outline's 130 KB was not reached:
what is left is nearly all limits, reasons, formats and steps, each said once, for more features than the outline had.
In a fresh clone, the README's two demos, its first test and its walk-through worked, and so did a program outside the checkout. Following members.md found that a name ceased to be trusted after a move, which 39d6d74f fixed.
New features then brought the pages back to 195 KB.

## Fresh seeds and a broken link

### The engine's searches, on seeds that nobody had used

At 369cd44b, the seeded searches of 14 packages were run at their full sizes from seed 7310000. Eleven passed, and the slow model's are among those. The released fixtures opened.

| package | what failed | the cause |
| --- | --- | --- |
| values | About one seed in 100 of the confidential stories: a sync ended well, and no peer kept the value | **A wrong answer,** for plain values too: [handed-back-value-counts-as-shared](bugs/fixed/handed-back-value-counts-as-shared.md). It is fixed, and a story of `values` shows it from outside |
| testing/stories | A panic of the harness | Its lines could not read packed frames. They now keep a link from asking for those |
| acceptance/catchup | 8 of 40 seeds of `TestRandomStarts`, all in its wider form | The test demands an answer in two cases where [the manual](../docs/api.md#catching-up) promises a wait. No answer was wrong |

In the first of those cases, a restored phone waits for a complete member of the north, and a restored founder has left that group none. caf34bae fails the two such seeds that were tried on it.
In the second, an old copy of the founder runs for three seconds. The real founder then takes itself for old, most likely by the copy's note of progress, and waits for a past peer that the story has closed for good. caf34bae passes the two such seeds that were tried: the wait came with [the rule for old disks](one-rule-for-old-disks.md).
With the first wait allowed, and that peer brought back, 60 fresh seeds passed in both forms. That change was not kept, since it would ask less of the four seeds that CI plays. So **the wider form still fails about one fresh seed in five.**

### A link that breaks in a backlog

Four stories show [broken-link-forgets-listed-writes](bugs/fixed/broken-link-forgets-listed-writes.md) from outside. At 369cd44b all four failed in three runs of four, and one did in the other. They hold since 3260d36c.
In a fifth, the liar names 20,000 false heads. A stranger's word changes nothing. A member's stops no write, does not spread to the phone's peer, and ends with the member's revocation.

One of the four failed once on the fixed build, and the story was at fault. It asked the phone before the phone had seen its link end, which is within the few seconds that a live link has.
A copy of the story that printed the links failed 2 runs of 150, both at the first read and with the hub still linked. The story now waits until the link is gone.

### The runs

At 813018e6, with `SEED=5201`, twelve of the fourteen held. Other work kept the load average at up to 320 on 32 cores.

| run | what failed | the control, with the same seed and binary |
| --- | --- | --- |
| `phones -phones 120` | The story ran out of its five minutes in its last checks, after all ten faults had held. Starting the phones took 106 s | It held, at a load of about 100 |
| `values` | The longest story ran out of its five minutes | It held, at a load of about 100 |

At 6c07f287, with `SEED=6301`, the runs shared the machine with a whole CI run of higher priority. In one sample of five seconds, their 47 processes got five cores. Eight held.
Each of the others had one control, with the same seed and binary, at a load of 20 to 110. **All six controls held.** Those of `values` and `stories` played only the story that had failed.

| run | what failed |
| --- | --- |
| `floods` | 20,000 operations took over 30 s to reach every replica |
| `eclipse` | Two replicas ended without about 8,700 of 41,546 operations. Both said that they were limited by the processor, and not synced |
| `authority` | A replica repaired its tables in about 10 s, and `verify` had not ended when the 60 s were up |
| `values` and `stories` | In one story of each, a deadline passed while a replica was starting. The other 33 and 183 held |
| `phones -phones 120` | **The checker was wrong.** A hub had been passed a lying hub's card, and had called it. The liar then opened its introduction on that connection, and the hub refused the stream |

With four seconds between introductions, the old checker failed in that way and the mended one did not. CI's `TestPhones` had the same race. The control used the mended checker.

**The last check** was of the same product code, with `SEED=7401` and the mended checker, once CI had ended. **All fourteen runs held,** in 380 s.

**Next:** run the browser's attacks and the power cuts on separate machines, which no recent build has had. Run the engine's searches on fresh seeds after each feature: CI's fixed seeds had hidden a wrong answer.
