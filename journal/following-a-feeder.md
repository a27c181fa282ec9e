# Following a feeder

## The problem

Among 1,000 replicas, those held to 0.16 cores showed about 650 operations a second, and fell behind for good.
0.16 cores allow 80 µs an operation at the peak. The guess was that such a replica spends its time on being a member of the mesh.

## How we looked

One replica of ten or twelve was limited, and `perf` sampled it for 14 s. Each sample went to the first stage that its stack named. A patch logged the replica's counters each second.
The machine was shared, and a signature took about 60 µs, as on the large runs' machines. Each figure is one run, so only differences of over a tenth count.

| µs an operation | in the mesh, at 0.32 cores | fed, at 0.2 cores |
| --- | --- | --- |
| writers; the replica's own writes a second | 40,000; 0 | 1,000; 2 |
| signatures | 23.5 | 14.2 |
| finding parents | 12.7 | 4.4 |
| ids | 10.1 | 8.2 |
| admitting | 19.0 | 12.1 |
| choosing, staging and saving | 12.3 | 6.7 |
| the fold, and its flushes | 21.0 | 17.7 |
| the change stream, a live query and own writes | 4.0 | 6.8 |
| links: receiving, sending and sockets | 16.7 | 6.0 |
| the collector | 1.9 | 2.4 |
| threads that the lab stops and wakes, and the rest | 9.1 | 11.5 |
| **all** | **131** | **90** |

The columns differ in their writers too. With 40,000 writers and seven own writes a second, a fed replica took about 105 µs, and kept up at 0.22 cores only just.
A replica of 2f309bff that was behind took about 150, of which packing and unpacking were 11 to 14%.

**So the guess was a third right.** The mesh is about 20 µs, and small batches cost 10 more. The rest is what a join pays too.

## The design

- **A feeder.** A replica that is short asks one peer for the whole circle, and has the others stand by, as a phone does with its hubs (`sync/fetch/feeder.go`). It then gets one copy, in order, and pulls almost nothing. It relays only to its feeder and to peers that depend on it.
- **The guard** is the standbys' lists. What they have listed is pulled 300 ms later. A feeder that was late with a quarter of the operations, or that keeps its head waiting, is replaced at the next deal. With a feeder that withholds everything, the worst delay in the simulator was 1.0 s, and the p99 was 0.32 s again within 3 s.
- **Only a peer with time feeds.** A bit in `Credit` says that a reader is strained. If every peer is, there is no feeder, so no cycle of feeders can form.
- **A backlog comes by the same stream,** as pulls from the feeder, while the processor is the limit and takes under 3,000 operations a second. A quicker replica needs several links. The standbys fill any gap, so a slow feeder leaves the processor no less busy.
- **Saturation** (`node/pace/saturation.go`) is the share of the time for which a step is due or running, over all steps. It begins at 65% and ends at 40%.
- **Nothing is packed** if either end is saturated.
- **No step is lengthened on purpose.** A saturated replica's batch is whatever came during its last step, so it finds the least delay at which it keeps up.

## What went wrong on the way

| guess | what the counters showed |
| --- | --- |
| The pacer would call a starved replica short | It never did. Steps that have more to do were left out of its share, and a replica that only just keeps up takes few others. It went from easy to a second behind |
| Peers that pull from the replica depend on it, and should push it everything too | A replica with writers behind it had every peer for a dependent, and got three copies |
| A standby can wait a fixed grace | Once the replica's own queue was longer than the grace, everything was pulled from elsewhere, and the feeder was blamed. The grace now includes that queue |
| Any member can feed | The lab's gateways, which list only their own writers, were chosen. A feeder must have listed half of what was lately admitted |
| A feeder may skip a push when its socket is busy, as any link does | Each gap cost a pull, and all that followed was assembled twice. Finding parents fell from about 10 µs to 4.4 without the gaps |
| A standby's own writes can wait for its next list | A device whose only peer was strained had a p99 of 1.03 s, and 0.50 once they went at once |
| A short replica with no feeder saves by taking two stripes | With 20 replicas of 0.23 cores and 40,000 writers, 80% of the operations were pulled. The usual pushes cost the same 105 µs, and leave none to pull |
| In a backlog too, a feeder that is late should be replaced | Each new feeder took seconds to widen its windows, was late for that, and was replaced, while the processor idled. Now only one that is stuck is replaced |
| After five failed deals, 30 s without a feeder do no harm | On 300 replicas, those that were behind and had no feeder seldom caught up. A saturated one now waits 3 s |
| Saves at most 100 ms apart, in place of 250, would shorten the delay | No difference, side by side |
| Reassembly is worth a new order in the pool | It was about 3 µs in the mesh, so none was built |

## Where it stands

**A replica of 0.16 cores still does not keep up.** These are single runs on a quiet machine of 32 cores, with counters patched in, shortened calms and random seeds. The code was this page's last, a few minutes before it landed. The first two rows ran at the same time, as did the two surges.

| `overload --writers 40000`, with | bar | result |
| --- | --- | --- |
| `--nodes 20 --cores 0.2` | a p99 of 1 s | **missed:** all fell behind, at 151 µs an operation |
| two replicas of 17 at 0.16 cores, and only 1,000 writers | they keep up | **missed:** about 1,100 operations a second |
| `--stall 5` | 15 s | 8 s |
| `--partition 30` | 30 s, on 1,000 replicas | 30 s, on 40 |
| `--nodes 20 --cores 0.5 --surge 4` | 60 s, 400 MB | 55 s, 316 MB |
| the same with `--schema groups` | the same | **missed:** still 16 s behind 64 s after the surge, at 140 µs and 343 MB. The run was not `ok` |

Taking a backlog from the feeder, with more room for garbage, was timed beside the commit before it, at 0.12 cores. Two replicas admitted 1,038 and 975 operations a second, against 992 and 905, and the most memory rose from 160 MB to 214. One run cannot tell that gain from noise.

On 300 replicas on 24 machines, with two machines at 0.2 cores and the first feeder (8731faa2), most replicas of the quicker limited machine kept up while they were fed, at 75 to 100 µs. That machine's median was 1.4 s, and the slower machine's 16 s.

`hostile`, `thief`, `equivocate`, `storm` and `rejoin` ran at caf34bae and 2f309bff, three times each in turn, shortened and all five at once. All were `ok`. They have not run since the feeder.

| | caf34bae | 2f309bff |
| --- | --- | --- |
| `hostile`: p99, ms; growth in memory, MB | 394 to 475; 37 to 47 | 312 to 475; 42 to 47 |
| `thief`: p99; growth on disk, MB | 458 to 468; 23 to 25 | 413 to 449; **27 to 33** |
| `equivocate`: p99; flood relayed, KB | 364 to 400; 185 to 278 | 296 to 351; **321 to 488** |
| `storm`: applying; the longest write, ms | 445 to 656; 138 to 152 | 560 to 583; 144 to 189 |
| `rejoin`: seconds | 8.9 to 9.3 | 8.5 to 10.1 |

## What stands in the way, and what to do next

1. **The lab's limit costs more on an idle machine.** The same kind of fed replica took 90 µs an operation on the busy shared machine, and 120 to 145 on the quiet one, where it was behind. On the busy one, `perf` gave the stopping and waking of threads 10 to 17 µs.
   We guess that waking idle virtual cores explains much of the rest, and did not profile it. Do that first. A cgroup's quota would send no signals, but the clusters' notes say not to move programs to another cgroup, so the limit is unchanged.
2. **Without the limit's cost, a fed replica takes about 80 µs,** which is all that 0.16 cores allow. Links are 6 of that, so the rest must come from the stages: the fold, signatures, admitting and ids.
3. **A replica that is behind is still no cheaper than one that keeps up.** On the 300, the collector took 8.5% of it, and the change stream 7.5%, of which 3.3 were flushes for its questions.
4. **The surge with groups** was not profiled. Its replicas showed 3,000 to 9,000 heads in 600 groups.
5. **Own writes wait on a starved replica:** a commit's p99 was 0.5 s while it kept up, and 1 to 2.6 s while it was behind.

## Two bounds that came back

**The hold.** A crowd's backlog could be held for five minutes, and a liar with 2,048 keys could pass for a crowd. The five minutes now need late operations of eight sponsors (`history/breadth.go`), so a few thieves' puppets get the minute of caf34bae.
So does an honest crowd under fewer than eight coordinators. A liar that delivers honest operations first, and claims that they are late, still passes.

**A failed save** paged the whole backlog in, which could take 1 GB. Beyond 32,768 operations it now stays in its file, and is checked and saved again in slices of 8,192. On a full disk that file then keeps its room.

## A test that had gone slack

With `-switch-off`, `TestAReplicaThatIsBehindRelaysOnlyToItsDependents` passed even without `isNeglected`: 3,141 pushes against 2,934. Its replica is seldom the nearest way to a writer, so routes spare it those pushes anyway.
A new test links the replica to every writer. It pushes nothing there, and 1,969 records without the mechanism.
