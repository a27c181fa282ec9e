# What attacks cost a real process

**The problem.** The test of linear growth drives a replica directly, with no links, no window and no other writer. It passed while `bench thief` missed every bar. So each of its attacks is now also
sent, at a large size, through one `serve` to another that takes a write every 20 ms (fbd611e). Figures here are single runs on a shared and busy machine, unless they say otherwise.

## What that found

| attack | before | after | cause |
| --- | --- | --- | --- |
| an observer's 190 merges of old parents | honest p99 27,700 ms | 360 on a quiet machine, against 252 when calm (7677104) | The thief listed them by id, and honest links by name. Each was then fetched twice, the second time in full, at one round trip each |
| 2,000 leftovers, carried in one by one | 305 s, in the simulator | 2.1 s (bea88e9) | A backward fetch served only the head of a list. Now it also asks for what the operations behind that lack |
| two colluders who name 1,022 branches at a time | 9,007 branches stored, on 10 replicas | 23 and 26 on 8, direct and hidden (b07a7c4) | An operation was judged only after all its ancestors were in |
| more suspended parents than cached searches | never judged | judged (6596b7b) | The parent rule kept its progress only in a cache, and searches evicted each other |
| a start after a thief has left | 5.5 s | 1.0 s (c10f31d) | The replica waited for the revoked peer |
| 4,096 grants in each operation | a write waited 11 s | not shown to be better: still 11 s, on a busier machine (dcbe04a) | Batches and checkpoints counted operations, and not what those hold |

**A wrong guess:** that old parents were slow because they are read from disk. That is 10 ms for each merge, and the processor was 15% busy. A log of each arrival showed the replica pulling operations that it had held for seconds.

For the parent rule, doubling an operation's budget after each eviction also ends the livelock, but one call can then read the whole log. Keeping the progress of eight operations bounds each call.

The early check of branches is not a bound. It looks at one operation's direct parents, in the root. A liar who spreads branches over a long chain of invalid operations still has them stored, once, by each of its own peers.
Ending that needs a fetch that goes strictly depth first, or ancestors that wait on disk outside the log.

## Four times the sizes that stopped the first version

These are from before dcbe04a, in seconds. The aims are 2 for a write, and 3 for a start after `kill -9`.

| attack | longest write, under attack | while revoking | start, before revoking | after |
| --- | --- | --- | --- | --- |
| 1,800,000 grants to itself | **10.9** | **12.1** | **62** | 1.4 |
| 400,000 puppets that each write | **6.4** | **10.2** | **7.9** | 0.8 |
| 8,000 revocations with cuts of 50 | 0.8 | **2.5** | 2.8 | 2.2 |
| one withdrawal, 160,000 times | 0.03 | 0.4 | 0.4 | 0.2 |
| 80,000 revocations, each withdrawn | 0.1 | 1.8 | 2.0 | 0.9 |
| 10,000 merges of 1,020 old parents | 0.07 | 0.01 | 1.7 | 1.8 |
| 40,000 of the longest keys | 0.1 | 0.1 | 2.5 | 1.6 |
| 2,044 values of 512 KiB | 0.6 | **9.3** | **17** | **11** |
| 1,200,000 rows, revoked and restored | **2.8** | 0.1 | **89** | **96** |
| a parent of 800,000 rows, deleted and inserted | **12.4** | 0.1 | **3.2** | 2.9 |

## What missed then

- **Nested forks did not converge within 30 s,** until [later](nested-forks.md). With `equivocate --colluders 2 --style nested`, each replica must take over 30,000 cancelled operations, well within the bound on storage. They outgrow the memory
  for operations that are set aside, so most are verified, dropped and fetched again backwards, at about 1,000 a second. Replicas were still making progress when the run gave up.
  Letting fetches of different ancestors start together, and not a second apart, brought the first 29,000 in about 19 s in place of 23. A tail of 100 a second remained, while lists of 25,000 entries were opened again and again, so that was not kept.
  What to try next: keep operations that are set aside on disk, and do not reopen a list while a backward fetch is bringing what it passed over.
- **The ledger revises verdicts under the step's lock,** at about 4 µs for each grant, chain or revoked grant, and twice if the change is applied speculatively. The cure is to do that on a copy too.
- **A crash just after a large change repeats it at the next start,** since the tables are a cache and their checkpoint follows by seconds. The benchmark kills at just that moment.
- **`bench thief --role coordinator`.** Its puppets write 230,000 rows, and each revocation or withdrawal of those takes every replica about 4 s. Local writes go on, but whatever descends from the barrier waits, and a replica
  passes a barrier on only after its own work, so the hops add up. Honest writes took over 20 s to arrive. A faster fold cannot reach the bar. Relaying a barrier at once, and showing it only when the peers have had as long, might.
- Barriers pass unexamined while a speculation waits to be adopted, and once a step has spent 25 ms looking ahead. That lets a burst cost only its net effect, but a thief can put a costly one there.

## The same attacks, later

Since then a large change is checkpointed before it is shown (c99b756), grants are hashed on other cores (d083024), and a thief is [paced](pacing-a-thief.md). These are from 7e4cbaa, one run each, on 8 cores of their own.
The twelve attacks that are not listed all meet both aims.

| attack | longest write, under attack | while revoking | start, before revoking | after |
| --- | --- | --- | --- | --- |
| 1,800,000 grants to itself | 1.5 | **8.1** | **8.0** | 0.7 |
| 400,000 puppets that each write | 0.6 | **3.9** | **4.0** | 0.8 |
| 8,000 revocations with cuts of 50 | 0.9 | **2.1** | 1.6 | 0.2 |
| one withdrawal, 160,000 times | 0.09 | 0.5 | 0.5 | 0.2 |
| 80,000 revocations, each withdrawn | 0.1 | 1.3 | 1.1 | 0.3 |
| 10,000 merges of 1,020 old parents | 0.01 | 0.01 | 1.6 | 1.9 |
| 40,000 of the longest keys | 0.09 | 0.1 | 1.6 | 0.1 |
| 2,044 values of 512 KiB | 0.1 | 0.07 | 1.1 | 0.9 |
| 1,200,000 rows, revoked and restored | 0.3 | 0.003 | 1.7 | 1.8 |
| a parent of 800,000 rows, deleted and inserted | 0.2 | 0.1 | 1.3 | 1.2 |

The three that miss have one cause: the ledger holds every live grant in memory, reads them all at a start, and revises their verdicts under the step's lock, at about 4 µs each.
What to try next is to revise them on a copy, as the tables do, and to read cold grants from disk only when they are used.
