# A policy change that has seen almost nothing

A replica with an empty disk took 30.3 s to fetch 63,000 operations in the outside check's `restores` trial, against a promise of 30.
Plain history arrives at 50,000 to 80,000 a second. The code is `ledger/sieve.go`, `ledger/outside.go` and `schema/narrow.go` (34e6da6).

## What it was

The check's policy changes descend from little but the genesis, so each is concurrent with everything before it. A history of 97,800
operations with 113 schema changes took 15 s in commits of 100, in three parts:

| | | |
| --- | --- | --- |
| 5.3 s | each change's own verdicts | It read every missed record twice, once for its parents and once for its rows, each time with a read and a checksum of the whole frame |
| about 5 s | the verdict of all changes together | It read them a third time, and merged a catalog for each mix of changes |
| about 2 s | `tidewatch_grants` | Any schema change put every grant again, in case a role had been renamed |

No change in it barred more than 38 writes. I had expected revocations and forks to matter too; neither stood out in a profile, before or after.
I had also expected an export's order to be the easy one. It is nearly the worst, since a change that arrives early has few writes to look back at.

## What was built

A valid change is allowed by some first policy, its *warrant*. A merge of further versions can forbid it only if one of them
drops that policy, or gives it a definition that objects. That can be asked of each version alone, with no merged catalog. So there are
three steps, and only the last gives a verdict:

1. **Threatened**, from the index. The version narrows a policy in the write's past. It does not if the write never knew that policy, or if the new
   definition is one that the write already had to satisfy, as when a migration restates its policies.
2. **Upset**, from the record, read in a forward scan. The version takes away the warrant.
3. **Barred**, as before, alone and together.

The ledger remembers which writes it has compared with all concurrent changes, and which of those are upset: two bits an operation, at most. A new
change is then compared with them by itself.

Finding what a change missed used to read all of that. Now the change's own ancestors are followed too, one for every eight operations passed. If they run out, the
rest is outside unread. The result shares its full chunks, where each change with a rival used to keep a bit for every operation that it missed.

[schema-rules.md](schema-rules.md) turned down "a write relies on its first policy" as a *rule*, since another policy may still allow the write. As a filter it is sound.

## Only reasoned about

- **Keeping decoded writes in memory.** It is still changes times writes, and does not fit at 12 million.
- **A write's tables, or its warrant, in the index.** That would spare step 2 for writes to other tables. It changes the log's format, and a thief would pick the busiest table.
- **Noting in the log which writes are upset.** Restarts would be quicker, but a filter that may err would become part of the format, and old logs lack it.
- **Comparing the write's catalog with the merged one, once for each past.** It is exact, but takes a merge for each past and change.

## Figures

`BenchmarkOldPolicyChange`, 350,000 operations, on a quiet EPYC: the median and range of three runs.

| | before (3cbcf5e) | after |
| --- | --- | --- |
| a change that restates a policy | 3.5 s (3.3 to 3.8) | 23 ms (23 to 25) |
| one that narrows the policy that every write relies on | 3.2 s (3.1 to 3.3) | 0.82 s (0.69 to 0.86) |
| `Open` after three of each | 5.6 s (5.6 to 7.1) | 1.1 s (1.1 to 1.3) |

A history from the failing trial, of 51,156 operations, through the ledger and the tables in commits of 100, without signatures. These are operations a second, from one run each
on a busy machine. The state hash and the cancelled operations were the same in all twelve runs, and after a restart; so too for two other histories.

| order | before | after |
| --- | --- | --- |
| as logged | 2,454 | 29,209 |
| schema changes as late as they can be | 2,171 | 30,386 |
| writes as late as they can be | 4,032 | 34,381 |
| one author at a time | 16,360 | 32,723 |
| random | 17,546 | 41,081 |
| depth first | 16,095 | 38,217 |

The longest commit fell from 1,068 ms to 49. `tidewatch import` of the 97,800 went from 9.7 s to 1.9.

Without policy changes nothing moved. A join of 1 million ran at 79,467 a second before and 80,281 after (three runs each). A storm at 1 million seemed slower in three
runs, 561 ms against 624, and not in six more, 560 against 526. Neither was run at 12 million.

## How it was checked

A new generator for the ledger's oracle repeats wordings, and restricts columns that concurrent changes number differently. Of 22 planted bugs, the tests
caught 20. One survivor took the same words about two columns of one name for the same definition, and now has a test. The other kept a cache across an abort, and I found no
history in which that matters. A test counts the bytes read: ten restated policies read the log 650 times over before, and now less than half of it.

The simulator makes no schema changes, so its 300 seeds say only that nothing else broke.

## What is left

A change that really narrows a policy must still read every write that it had not seen and that knew the policy, at about 2 µs each, and local writes wait
meanwhile. If it has a rival, each start reads them once more. Whoever holds the founders' keys can repeat that at will. Any change with an old past scans the index, at about 70 ns an operation.
