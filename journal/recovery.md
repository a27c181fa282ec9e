# Recovering from a stall, a partition and a surge

## The problem

[Stripes and a frontier of 128 heads](stripes.md) were meant to let 40,000 writers recover while they go on writing. A model and the simulator said that they would. On real processes they did not:
40 replicas were 20 s behind, and falling further, half a minute after a stall of 5 s. A surge ended in a flood of merges.

## The limit

`overload --writers 40000` leaves each replica the processor time for 3,077 operations a second, at what one costs in the calm, and 2,000 keep coming.

| fault | backlog | seconds, at the calm's cost | bar | what an operation may then cost, against the calm |
| --- | --- | --- | --- | --- |
| a stall of 5 s | 10,000 | 9 | 15 | 115% |
| a partition of 30 s | 30,000 | 28, and 1 to 2 to link again | 30 | 100% |
| four times the rate for 20 s | 98,500 | 91 | 60 | 88% |

At 154% a network never recovers. So all depends on what an operation of a backlog costs.

## The lab

A writer without a replica used to name the heads that its replica showed. Thirty replicas thus chose for 40,000 writers, and a bitmap of each write's parents reached back to its prev.
Now a gateway reads its replica's list, and each writer replays the product's rule with its own random choices (`testing/liar/writers.go`). The surge takes 2.4 GB, where it took over 100.
A run ends once the writers have needed 50,000 merges, which is under 7 GB.

Two of the collapses below were the lab's own. It asked each replica to describe its writes, which took 12% of that replica's time and left the writers seconds behind. Gateways now pull those writes.
And a gateway has one link, so it took a busy replica's silence for a quiet network. It no longer does while it is behind.

The lab is still kinder than the field in one way: a writer hears of a thousand neighbours after one hop, so what is held is covered sooner.

## What was wrong, in the order of finding

Runs marked † shared the machine with other work. That changed what an operation cost by up to half within a run, so only their mechanisms count, and not their times. Each row is one run.

| question | run | answer | change |
| --- | --- | --- | --- |
| Does the simulator recover? | stall, 12 replicas; partition, 8 | In 15 s; in about 35 s. A replica that was busy for half a second took that for a low rate, and showed up to 520 heads | |
| Do real processes? | surge, 6 † | No. Two seconds without an admission showed every head | **A pause is no lower rate.** The rate is that of the last 4,096 admissions, and a pause counts only if it shows all |
| What is dear in a backlog? | the simulator's own profile, surge of 12 s, 4 | Finding and hashing the parents of a paged operation again: 16% | **A page has the hash of its parents.** 20 s of the profile fell to 4, with the next change |
| Why did that run stand idle for 8 s? | the same | Most likely a link's credit for records with old parents, 256, which is less than the pipeline holds. Not confirmed | It is 4,096 |
| How many heads while behind? | the same, with 128, 32 and 12 | 54, 48 and 50 s, for 140, 112 and 97 s of real processor time | **32 heads while behind** |
| Why was the frontier wide half of the time? | the same | Where all are behind, a replica's lists lag by about 1 s, which was the threshold | Behind until the lag is under 0.4 s |
| Is that enough? | stall, surge and starving, at full size, quiet machine | No. 312 µs against 150 after the stall, and no recovery from any | |
| What halves the rate 20 s into a surge? | surge, 12 †, three runs | At 32,768 entries lists were choked. Each was opened again at a guess, every guess was wrong, and the reader sent 400 KB of tips. 3,500 operations a second fell to 1,800 | **No choking while peers are behind each other** |
| What is left? | surge, 12 †, with 16 and 32 heads | Parents older than 16,384 operations took a tenth. Both runs collapsed through the lab | The ring of ids grows to 131,072 while much is held. Not timed alone |
| Is that enough? | stall, partition and surge, at full size, quiet machine | No. All but one replica recovered from the stall. After the partition 175 µs against 129. The surge collapsed | |
| Who is last? | partition of 18 s, 24 † | Most of the last were replicas that write | |
| Why does the surge still collapse? | surge, 14 † | Late receipts from busy peers shrank the uplink's window. Pulls waited up to 27 s, and the last reader in line got nothing for 8 s | **Every reader keeps a window** then. The next run had 11 merges in place of 50,000, with the gateway's change too |
| Why do writers take 1,600 a second, and others 2,600? | surge, 10 † | Each slice of 256 went three times through all that was held: 19%. And a write between two slices named up to 1,500 heads | **A stage costs what it stages,** and slices go depth first |
| What is dear after a partition? | 30 s, 36 replicas for 1,000 writers † | 80 to 95 µs against 71. Signatures are 14%, lists 10 to 15%, the tables 11%, garbage 10%, and old entries of the log 2 to 6% | A larger cache of names, the wide ring of ids and more garbage while behind, and later hedges |
| What do those gain? | 22 s, 24 †, both builds side by side | 1 to 7% together | Later hedges were taken back, since they also help a liar who answers slowly |

## Where it stands

At 411be502, on a machine of 32 cores that ran nothing else, one run each, with a shorter calm than usual:

| run | before | `recover_s` | bar | |
| --- | --- | --- | --- | --- |
| `overload` | never | **21** | 15 | `ok`. The machine was 9% idle meanwhile, and the healthy replicas' p99 was 1,352 ms. With 16 replicas, two made up 50 s of starving in 8 |
| `--writers 40000 --stall 5` | never | **15** † | 15 | `ok`, at 687e8be4 on the shared machine. An earlier build took 11 s among 32 †. Two runs fell behind before the stall and did not recover: on the quiet machine, whose host took up to 9% of the time, and on an overloaded one |
| `--writers 40000 --partition 30` | not run | **not in 66 s** | 30 | Not `ok`, for want of time. An operation cost 140 µs against 104, so the backlog fell by only 300 a second |
| `--writers 40000 --surge 4` | out of memory | **not in 94 s** | 60 | Among 14 †, before the last two changes. It no longer collapses, and drained at 400 to 1,300 a second |

**So three bars are missed, and the stall's was met once, with no margin.** The loops that fed a backlog are gone. What is left is that an operation of a backlog costs 15 to 35% more than one of the calm, in a flat profile.
The largest part that a design could remove is the lists: a replica that is behind reads and sends all of a dozen or more, each of which names every operation. It would need a way to rest a list, and to take it up again without a guess.

## Writers who are all behind

In `crowd --lagging 100` the replica keeps up, but no author has seen the last 5 to 30 s. Every write of those seconds is then a head. Of 1,000 authors' writes the p99 to show is 3 s, where 4376b9f1 showed 1,000 heads and took 0.34.
With 40,000 authors the median is 6 s, and the p99 is 14. A write that names no shown head waits for room, and room comes only as heads are named. That is the price of 128 heads: to show them all would have each write name them all.
A write has since come to [earn room by waiting](how-long-a-write-is-held.md), which mends the case of 1,000 authors.

## Liars

`--feign` has each liar push two fifths of its stripe, or all of it 600 ms late, or claim too few or too many hops. `--chains N` has N stolen keys extend their own chains 2,000 times a second, so as to keep every place in the frontier.
Both `field` and `sim latency` take them. These are from the simulator, one seed each:

| network | p99 with no liars, ms | 20% that never push | 20% that feign |
| --- | --- | --- | --- |
| 120 replicas, 500 writes a second | 241 | 274 | 268 |
| 200 replicas, 2,000 a second | 344 | not run | 404 |

Among 25 replicas the p99 was 324 and 377 ms against 200 and 1,500 chains, at 20 honest writes a second, and 453 against 200 and 3,000, at 500. So nothing needed a defence, but for one attack that a test already had.
A liar who delivered most of a replica's operations and claimed a backlog held others' writes back for a minute, and 32 heads would have made that cheaper. A chain that replaces its own head now makes room whatever is claimed.
A liar whose chains replace each other's heads can still do that to its own peers. Counting those too took honest frontiers from 32 heads to 400 after a partition, and was taken back.

## A power cut of a whole small network

Some writes had once taken over ten seconds to show after one. We could not reproduce that. Five replicas were killed at once, and started 2 to 7 s later. The slowest write showed 1.8 s after the last start, and 1.5 s with discovery.
After cuts of the links for 8, 15, 29, 33 and 41 s, the p99 was under a second again in 4, 1, 1, 2 and 2 s. The first is TCP's own wait. A kill closes its connections and a power cut does not, so that difference is untested.

## Wrong guesses

- That the simulator would find the faults. It charges the same for every operation, and all but the first fault were costs.
- That a backlog is cheaper than the calm, since it comes in one copy and in large batches. It saves on packets, and loses as much on memory: each list names an operation at another time, and each lookup misses the caches.
- That fewer lists would be cheaper for a replica that is behind. That holds for one such replica, and not for a network of them.
- That 20% of liars cost nothing, at 448 ms against 432. Those runs warmed up for 3 s, and the stripes had not begun.
