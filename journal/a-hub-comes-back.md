# A hub comes back

## The problem

In the whole network a tenth of the hubs lose power for 80 s, and must then fetch 160,000 operations within 30 s. A new replica does that in about four.
In a rehearsal at 369cd44b, with 3,900 real processes, the revived hub needed 33 s for 102,000.

Counters in `hubs --phones 600 --kill --revive --seconds 90`, on a crowded machine, showed why. The hub had missed 120,000 operations, and had not caught up after 37 s.
**Until its phones hung up, they had brought 99% of what it had fetched.** They are linked before the first list of another hub is open, and each is the first to list its own group.
So up to 56,000 operations waited in the pool for their parents. The phones listed 4 million entries, the hub listed 2 million back, and each step admitted about 600 operations before it looked at 512 links.

## The decision

Until a hub that has come back has caught up with half of the hubs to which it is linked, it defers its followers (`engine/deferral.go`), for 20 s at most.
Their lists stand still both ways, and are then opened afresh, as choked lists are. The phones have two other hubs meanwhile.

| option | outcome |
| --- | --- |
| Ask phones for nothing far beyond what others owe ([sixty-hubs.md](sixty-hubs.md), change 6) | It was in place. A small group's entries are owed by nobody, so they were all asked for |
| Choke the followers' lists | Not built. A phone that gets no credit asks for the hub's list again every two seconds |
| Defer each link for its first 20 s, whenever most hubs claim a backlog | Built first. Other hubs' lists opened 3 s after the phones', by when 16,000 operations were on their way. And liars could have deferred new links for ever |
| **Count a hub as ahead until it has been caught up with, and only for 20 s after the return** | It needs no threshold, and begins with the first step |

| | before | after |
| --- | --- | --- |
| rehearsals with 3,900 real processes, one run each, until all agree. The second had [other changes](#a-hub-that-is-late) too, and a hub dead for 40 s, not 50 | 33 s | 6.3 s |
| `hubs --phones 600 --kill --revive` on a crowded machine, one run each: operations a second, at best | 8,900 | 24,600 |

In the simulator, with 300 phones and 1,000 writes a second, a hub came back after 10 s while the load went on. The phones' p99 in each later second was 382 to 422 ms, and had been 390 to 406.

## A hub that is late

A stall of all hubs had drained slowly, though they had a core to spare. There were two causes.

**The lab.** The light phones' process collected garbage at 10 GB, and 600 of them made 7 GB in 35 s. It may now take half of the machine's memory.
In six runs of that stall since, the last seconds' writes were never the slowest. That the collector had made them so is inferred: the old limit was not run again.

**The step's goroutine is the limit, and a late hub was dearer.** The logs of real hubs whose hosts took 26 to 50% showed a loop. A step took 300 ms, of which admitting had 20, so operations were admitted in bursts.
With 512 turns a step, each link had a turn about once a second. What is a second old was not pushed, so phones pulled it, in two more turns, and often from two hubs. One hub served up to 170,000 operations a second, and pushed 5,000.

1. **A hub pushes to the phones that count on it however late it is,** up to 8,192 operations back, and also when the entries go as backlog. It may run 256 KB ahead, not 128.
2. **Admitting gets half of a slow step** (`Pacer.AdmitTime`).
3. **The phones that a hub pushes to have their own line of turns,** so the push comes before the standby's list.
4. **Late lists share their work.** The memo of a hub reaches 8,192 operations back, not 1,024. A list that was younger than an author's last write could not use the lane's record, and then replaced that record with one that the older lists could not use.
   A record that names its prev now suits all. These had taken about a quarter of a late hub's step, with a search of all links for each listed operation, which a fast hub now skips.
5. **An overloaded hub stands by later,** by twice what its steps are too slow. So its phones leave it for a hub that has time, and not for another that has none.

[The simulator](experiments/sixty-hubs_test.go.txt), with [a patch](experiments/late-hubs.patch), shows the loop once a hub is charged for its work: 6 µs a turn, 0.4 an entry, 1 a push, 2 an answer and 60 an admission, all times a slowness.
These runs have three hubs, 1,800 phones, an eighth of the peak's writes at eight times the price, and a stall of 2 s. It has no part in changes 2 and 4, which were not timed by themselves.

| slowness | changes | median, ms | p99 | second copies |
| --- | --- | --- | --- | --- |
| 2.3 | none | 731 | 3,818 | 22% |
| | 1 and 3 | 803 | 2,794 | 23% |
| | and 5 | 372 | 2,806 | 12% |
| 2.8, which is more than a hub can carry | none | 3,149 | 6,041 | 31% |
| | 1 and 3 | 1,997 | 4,901 | 34% |
| | and 5 | 1,176 | 3,292 | 21% |

Real hubs on 32 cores, with random seeds, three runs each and in turn. Both builds have the lab's new limit. They are 03d0dc56 and 0734e07b as those were before a rebase, so the figures are only a guide.
All were `ok`. **In the third pair the machine's cores waited 740 and 250 s for their host,** and the first scenario was behind before its stall.

| `hubs` with | | `recover_s` | median, ms | `converge_s` | the revived hub: processor, s; MB |
| --- | --- | --- | --- | --- | --- |
| `--cores 2 --stall 3 --kill --revive --seconds 21` | before | never, 3, never | 1,587, 224, 7,479 | 12.4, 7.9, 11.9 | 18.4, 12.8, 8.6; 586, 440, 276 |
| | after | 2, 3, never | 218, 222, 5,883 | 5.6, 4.8, 9.7 | 9.3, 8.2, 11.9; 279, 282, 321 |
| `--cores 1 --stall 2 --seconds 15` | before | 7, 4, never | 853, 304, 14,399 | 1.0, 0.8, 26.5 | |
| | after | 3, 4, 7 | 251, 336, 836 | 0.9, 0.9, 1.0 | |

So a hub with time to spare recovers no sooner than before, and the gain is in the worse runs. The ranges overlap.

**Slow phones** needed nothing. In the simulator a tenth of 300 phones were stopped for 3 s in every 4, and the p99 among the others went from 387 to 395 ms.

## Wrong guesses

- **That the windows for backlog held the phones up.** A hub's is megabytes wide, and the real hubs sent 170,000 operations a second through it.
- **That a crowded machine could compare two builds side by side.** At a load of 260 both collapsed, and the newer was the worse, with a p99 of 40 s against 30.
- The first deferral crashed on a link whose greeting had not come.

## What is still in the way

A hub's step takes about half of a core at the peak, on one goroutine. If its host takes more than half, the hub still falls behind, and only moving its phones to other hubs helps.
A lying hub's invented entries keep an idle hub looking at all its links about ten times a second, which took a fifth of a core with 1,600 links.

## The bars afterwards

On 32 quiet cores with the lossy link, three runs each, all `ok`, at af8f07fa or at 2039b006, which has the same code. The `field` runs have `--schema groups --phones 66 --unreachable 100 --discovery`.

| run | result | bar |
| --- | --- | --- |
| `hubs --cores 2 --hubs 2 --phones 1000 --rate 100` | p99 452, 404 and 409 ms; 0.13 to 0.15 cores; 72 to 77 KB a link | 500; 0.3; 150 |
| `hubs --cores 2 --kill` | worst delay 1,611, 1,651 and 1,579 ms | 2,000 |
| `field --nodes 400 --hubs 6 --seconds 30` | p99 494, 489 and 487 ms; 1.01 to 1.02 copies | 700; 1.3 |
| `field --nodes 100 --rate 1000 --hubs 3 --history 20000 --seconds 15`, and the same seed with `--lying-hubs 1` | p99 577 and 610 ms; 385 and 394; 447 and **760** | a rise of 150 |

**The liar's bar was missed in one pair of three,** with seed 25701. The cause was not sought. A phone now waits 300 ms for its pusher, not 150, which is the first suspect.

The table of [the benchmarks](../docs/benchmarks.md) has later runs, at 6c07f287. It leaves out two things from the same sitting.
`field --seconds 30` at 369cd44b, run in turn with its rows, had a p99 of 2,630, 671 and 756 ms, against 373, 436 and 346.
And `overload --writers 40000 --nodes 20 --cores 0.5 --surge 4` was stopped after 260 s, with seed 546618438, before it had given a result.
