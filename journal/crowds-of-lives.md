# Crowds of lives: one more insert without a census

## The problem

Under rules 2 each insert begins a [life](lives.md), and each step that touched a row counted and judged all the row's present lives. One more insert among 40,000 took 141 to 212 ms, and 0.07 ms under rules 1.
The liars of the outside check's eclipse each insert one row again and again, so the victim [missed the promised 30 s](checking-from-outside.md#two-full-runs), where 4376b9f1 had not.

The cost under rules 1 is the floor: an insert has to be recorded, and nothing else has to be read. No table and no hash may change.

## What was built

1. **A united row.** If all of a key's lives show and none is reused, every write counts in some life, whatever it names. Such a row lists no members, and takes an insert as a row with one life does.
   The step's inserts are folded into an empty row, and the ordinary code judges that. If all their lives show, the step is done. Otherwise the whole census follows.
   In a table with constrained cells the inserts must follow every write to those cells, and no life may owe such a cell to an orphan, since an insert can take an orphan away.
2. **A reused key** keeps its list of members, because an update may name a deleted life. A new life is added to the list, unless a write that bears on a value has named no member.
3. **Conflicts are weighed on demand.** An open change stream asked about a few of its device's writes, and the tables examined every write of those rows. They also listed what each write had clashed with,
   which for n inserts of a counter is n²/2 pointers. Now only the writes that are asked about are weighed, the lists are made when they are read, and a stream remembers which operation has seen which.
4. **A writer keeps the lives that it names** for a divided row, until the row's lives change. Choosing them reads all the key's inserts.

## What each gained

`BenchmarkCrowdedRow` folds one more change to a row of 40,000 writes. Each figure is one run, on a busy machine.

| the row has had | the change | rules 1 | before | after | by |
| --- | --- | --- | --- | --- | --- |
| inserts | an insert | 0.06 ms | 141 ms | 0.07 ms, also if back-dated | 1 |
| inserts | an addition | 0.05 ms | 2.8 ms | 0.06 ms | 1 |
| a delete, and then inserts | an insert | 0.06 ms | 114 ms | 4.4 ms | 2 |
| 20,000 deletes and inserts | a local addition | 0.07 ms | 37 ms | 0.26 ms | 4 |
| one reuse, and then replacements | a local addition | 0.06 ms | 31 ms | 0.22 ms | 4 |

The 4.4 ms still grow with the lives: a step decodes and encodes the list of members, once for any number of inserts. The last two figures are means of 200 writes, of which the first pays in full.

`eclipses -only mixed` ran with all three replicas on one core of a busy machine. The second column has liars whose inserts say that the key was used before, which is one changed field and no tactic of the check.

| build | seconds to catch up | with a reused key |
| --- | --- | --- |
| d1b82ab3 | missed | |
| with 1 | 12.6 | missed |
| with 1 and 2 | 7.8 | missed, and 12.9 |
| with 1 to 3 | | 10.2 |
| with all four | 14.3, 22.6, 11.3, 19.2 | 15.5, 23.8 |
| with 1, or with 1 and 2, under rules 1 | 12.7 | 8.6, 5.9 |

The row with all four has the seeds 522, 622, 901 and 902, and then 622 and 901. The other runs have the seed 522. The machine's load varied by more than these builds do, so only a miss is a clear difference.
Change 3 took examining conflicts from about a third of each replica's profile to between 9 and 27%.

Ordinary traffic costs no more. `BenchmarkFlood` with 200,000 operations, in turns, took 13.6, 14.1 and 13.0 µs an operation before, and 14.7, 12.5 and 13.1 after.

## What failed, and wrong guesses

- **Change 1 passed the check, and looked like the cure.** Changing one field of the liars' inserts brought the miss back.
- **Showing every batch on the projector's goroutine after a reread,** so that saves go on and batches grow. That would have covered every kind of reread. The batches grew to 10,000 operations, and the eclipse still missed in three runs of three.
  The victim was left with about the rate at which the liars wrote, which is [a stated limit](bugs/hasty-liars-take-processor.md). It was one more condition in `projector.show`, and was dropped.
- **The lives were not the whole cost.** The examining of conflicts was of honest rows, and showed only once the census had gone. One replica made 198 passes over the log to answer 15 different questions.
- **A cheaper census** was not tried. Its profile has no peak.
- **Names were taken to be unique.** Forcing them to collide, to test change 1, found [an older split](bugs/fixed/namesake-lives-split.md).

## How it was checked

`TestLivesThatComeOneByOneAgreeWithAFreshFold` compares a fold in small steps with a fold in one. For the search, a temporary assertion also took the whole census after each step that had skipped it,
and compared members, values, nulled references and `_tw_resting`. About 3,700 histories agreed, over the four changes.

## Revocations under rules 2

Each build ran under its own lab, in turns, with the seeds 1 to 3, on a busy machine. All runs were `ok`. The thief met four replicas in place of ten, so these do not stand in for the benchmark.

| run | figure | 4376b9f1 | a6447df9 |
| --- | --- | --- | --- |
| `thief --role coordinator --style small --nodes 4 --calm 10` | `revoke_s`, whose bar is 2 | 7.2, 4.6, 3.6 | 5.4, 2.5, 3.0 |
| | `rss_growth_mb` | 43, 40, 42 | 24, 25, 27 |
| | `disk_growth_mb` | 69, 74, 70 | 90, 83, 79 |
| `storm --history 100000 --seconds 4` | `apply_ms` | 782, 726, 692 | 418, 473, 480 |
| | `undo_ms` | 1,142, 667, 640 | 369, 423, 363 |

## What is left

A liar can still force a census in each step: see [crowded-row-slows-writes](bugs/crowded-row-slows-writes.md).
An honest device still pays 1 to 2 µs for each earlier insert of a divided key in its first update after each new life, and so does the fold for an update of a deleted life. Rules 1 have neither cost.
