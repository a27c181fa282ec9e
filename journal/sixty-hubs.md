# Sixty hubs: rehearsing the whole network

## The problem

The whole network is 40,000 phones on 60 hubs, and can be run only once. No run had had more than six hubs, more than one hub on a machine, or more than 100 phones on one.
The plan was 15 machines for the hubs and 241 for the phones. This page has what the rehearsals broke, what the run itself showed, and what is still in the way.

**That plan would have collapsed.** With a machine for each hub, and after [six more rehearsals](#six-more-rehearsals), 3,900 nodes at the true density are `ok`, with a p99 of 866 ms.
**[The run of 40,000](#the-run-of-40000) was not `ok`, and missed the second:** its median was 507 ms and its p99 2,980. No write was lost, but one hub and one phone stalled, and had not caught up 40 s after the load.

## Sixty hubs need no new design

Each hub links to about 16 others, and a write starts at three. So a tenth of the hubs have it from its author, four tenths one hop later, and nearly all the rest after two. A full mesh would save one hop, for four times the entries. It was not built.

| 60 hubs, of which 3 lie, at 2f309bff | to the hubs, ms: median; p99 | to the phones |
| --- | --- | --- |
| [the simulator](experiments/sixty-hubs_test.go.txt), with 1,000 phones and 1,000 writes a second, until admitted | 161; 251 | 253; 475 |
| the same at 500 a second, where six hubs die | 171; 287 | 268; 565, and 1,659 at worst |
| 300 real processes on 32 quiet cores at 1,000 a second, where six die, until readable; six runs, all `ok` | 151 to 160; 461 to 549 | the largest group: 252 to 261; 468 to 738 |

The standbys' grace of 150 ms is enough: phones got 1.07 to 1.09 copies. Those real hubs had under 48 links each, and so did not rest any.

**One thing was wrong.** A phone drew a family for each place, and then a hub within it. The benchmark's 60 hubs are in 32 families, so by arithmetic the four with a family to themselves would have had 3,200 links, and the others 1,950.
A family now has a lot in the draw for each of its hubs, up to twice the middle family's. So a thief's family is at most twice as likely as that one to get a place, and still gets only one.

## The first hop was not slow

The run of 2,000 had a p99 of 589 ms to the hubs, which we had put down to lost packets. Stamps ([the patch](experiments/hub-stamps.patch)) say otherwise. A phone pushes to all three hubs at once, and hubs push to each other.

| third rehearsal, writers on machines with a tenth idle; ms | median | 90% | 99% |
| --- | --- | --- | --- |
| the writer's own save | 4 | 119 | 456 |
| from then until the first hub has admitted it | 73 | 100 | 234 |

On the machines with a third idle the second row's p99 is 112. And a hub shows a write 180 ms after it has relayed it, on average, which `hub_p99_ms` counts and no phone waits for. So the tail was the writers' disks and the hubs' own saves.

## Three rehearsals at the true density

Each was one run, at 2,000 writes a second, with one lying hub and one that dies. Machines have 8 shared cores, and all their traffic goes through a tunnel of one thread. **None was `ok`.**

| | hubs a machine; phones a machine | a hub's tunnel | its round trip | outcome |
| --- | --- | --- | --- | --- |
| 2f309bff, 4,007 nodes | 3 or 4; 167 | 97 to 99% of a core | 3 s | collapsed at once, and stayed so |
| with changes 1 to 3, 4,608 nodes | 2; 177 | 95%, at about 230 Mbit/s and 60,000 packets a second | 3 s | the same. Hosts took 10 to 35% |
| with 1 to 5, 3,900 nodes | 1, with 4 cores; 177 | 56 to 67% | 111 ms | hubs kept up on 1.0 core, with 2,024 to 2,114 links each. The median was 449 ms and the p99 37 s. The revived hub had not caught up after 40 s |

The first two lines were too narrow, which no code can mend. But the product then made things worse, and that would happen in the field too. In the second, phones received 22 KB a second and admitted about 5.
Hubs fell behind each other, with the step's goroutine 85% busy. Of that time admitting had 7%, and a save took 450 ms.

## What was changed

1. **Fewer frames.** Of a phone's two standbys only the better lists every 300 ms, and the other every second. A busy hub pushes every 70 ms, not 50, and asks for a receipt every 32 KB, not 4. A phone lists to its hubs every 2 s, not 1.
   The table is `hubs --cores 2 --kill --revive --seconds 15` on 32 quiet cores, three runs each, with pushes every 100 ms.

   | | packets a second, with acknowledgements | frames out; in | a hub's cores | p99, ms | p99 in a calm second |
   | --- | --- | --- | --- | --- | --- |
   | before | 36,200 to 37,500 | 10,700; 5,400 | 0.83 to 0.99 | 705 to 807 | about 430 |
   | after | 29,900 to 31,900 | 7,600; 3,200 | 0.72 to 0.76 | 674 to 783 | about 570 |

   So 100 ms was too dear: a lost packet is found only by the next. Side by side with 600 phones, once, 100 ms against 50 cost 34 ms of p99 and saved 6% of the packets. 70 is a compromise, and was not timed by itself. CUBIC was 70 ms worse than BBR there.
2. **A hub whose line is full goes on pushing,** and spaces its frames three times as far. It had turned thrifty, so that every phone pulled everything, in more packets.
3. **Hedging is linear in the links** (`fetch/debts.go`), and a set of links changes in place. With every link late, each list had looked at every other, and each addition had allocated 376 bytes. That was 14% of a collapsed hub, and much of its collector's quarter.
4. **Statements are rationed** (`limit.HubStatements`). A hub that is behind has doubts from each phone, and told every phone of each change, at up to 64 KB a time. Making them took 6% of its time. That they were most of its bytes is inferred, and was not counted.
5. **A step has at most 512 turns** (`engine/turns.go`). A save takes the step's lock several times, and so had probably waited for several long steps. Reviews of the peers also rest in proportion to their cost, and a phone stops taking three copies as soon as a calm ends.
6. **A hub that is behind fetches in order.** Each of hundreds of phones had brought a few operations from another part of the backlog, and each of those then waited for one parent after another. The revived hub admitted 1,250 a second.
   Another hub's list now counts on no phone, and a phone is asked for nothing far beyond what others owe. On a crowded machine, with 1,000 light phones and 48,000 operations missing, a first version took catching up from 12.7 s to 7.3, in one run each. The hub said that it was not synced until it had them all.

Changes 2 to 5 were not timed one by one, and the third rehearsal had no full line, so it does not show that they end a collapse. The simulator has tests of 1, 2 and 4 to 6, but none of the longer gaps on a full line, or of the rest after a review.

**A stall of all hubs** was run with and without changes 4 to 6: `hubs --cores 2 --stall 3 --kill --revive --seconds 21`, on 32 cores, three runs each and in turn. One hub of three dies as the others stop for 3 s, so each of those then has half as much again to push. All were `ok`.

| | the busiest hub's cores | until all agree, s | the revived hub: processor, s; MB | p99 of the writes 2 to 7 s after the stall, s |
| --- | --- | --- | --- | --- |
| 7300926a | 1.09 to 1.56 | 39, 39 and 45 | 27 to 36; 633 to 656 | 3.7 to 23 |
| 88c4a81c | 0.77 to 0.95 | 19, 23 and 13 | 12 to 18; 305 to 465 | 2.8 to 6.2 |

**Neither had recovered when the load ended, 11 s later.** And the last three seconds' writes then had a p99 of 10 to 18 s, even with the changes. The revived hub and the collector of the light phones' one process are both suspects, and were not told apart.

## Wrong guesses

- **That a hub's machine is limited by its cores.** The tunnel's one thread was the limit, at twice a hub's traffic or less.
- **That the simulator would show the collapse.** It has no statements, no saves and no cost for a step, and recovered in two seconds from a stall of five and from a line of half the need. Nor did it show the slow revival.
- **That hubs would sign a useful address.** The lab had them listen on every interface, one of which looks public and leads nowhere. Phones then went by hearsay, and 7 of 24 had one hub after two minutes. The lab now listens on the machine's own address, and [the guide](../docs/groups.md#running-hubs) warns of it.
- **That a lying hub could share a machine.** The lab now lets one have a machine to itself.

## What stood in the way after the third

**The phones' machines.** A phone takes 4.5% of a core in the largest group, 0.8% in a small one, and 2.0% on average. So a machine's 166 honest ones take 3.4 cores, the lab 0.35 and the tunnel 0.6, and the mean machine was 32% idle.
Hosts took over a fifth of 8 machines of 22 in some minute, and 57% of one, whose fsyncs took up to 4.8 s. Its writes were then late everywhere. This table is from the stamps of the third rehearsal, and is only a diagnosis:

| between the machines that were this idle | machines | admitted, ms: median; p99 | readable |
| --- | --- | --- | --- |
| all | 22 | 358; 18,749 | 428; 28,439 |
| 10% | 20 | 332; 992 | 383; 1,610 |
| 25% | 14 | 303; 767 | 338; 1,046 |
| 33% | 6 | 290; 621 | 320; 870 |

Sixty hubs add about one hop to that. These phones wrote ten times as often as 40,000 will, which is about 4% of their time. One machine in a hundred is enough to decide the p99, so **expect `ok` to depend on the slowest machine, and the p99 to miss.**
With 100 phones a machine it was 780 ms, which would take 3,400 cores. A phone would have to cost about 40% less.

These came next:

1. **Rehearse the third run again,** since change 6 came after it, and the dead hub must catch up in 30 s.
2. **Let a phone's saves spread out when its disk is slow.** The pacer stops at 150 ms, so a machine makes up to 1,100 fsyncs a second whatever they cost, and the mean phone was saving for 180 ms in each second. Saving and showing are over a third of a small group's phone.
3. **Find why a stall's backlog drains so slowly,** though the hubs have a core to spare. Try `hubs --stall 5` by itself first. A phone that is behind is served as backlog, by windows that were made for a phone's uplink.
4. A full hub still looks at every link for each call, and a status of a hub queries the name of every peer.

## The commands

Take 60 machines of 4 cores, first in `--hosts`, and 226 of 8, with an MTU of 1,500, a round trip of 100 ms and 2% loss each way. On each:

    tidewatch-lab bench field --schema groups --nodes 40000 --hubs 60 --hub-hosts 60 --lying-hubs 3 --dying-hubs 6 \
        --unreachable 100 --discovery --warmup 10 --seconds 120 --settle 40 --seed SEED --start START \
        --hosts HOSTS --index INDEX --binary ./tidewatch --data DATA --cache CACHE --out RECORDS

Then gather the records, and run `tidewatch-lab report RECORDS`. The run also had `--crowded`.

| what | measured with 177 phones a machine | allow |
| --- | --- | --- |
| setting up, until every link is up | about a minute, and over 140 s on the slowest of 22 | 270 s before `START` |
| disk | 5.2 GB a minute into the load, with the cache | 6 GB, and `CACHE` on another disk |
| memory | 6.7 GB; 0.9 GB on a hub's machine | |
| a record | 450 to 715 KB. With 40,000, a machine has a sixth of the writes and a thirteenth of the samples | about 150 KB, and 300 for a hub's: gather the two kinds apart |
| in all | | 13 minutes, or 440 core-hours |

If the p99 matters more than the size, 22,000 nodes on the same machines are 100 to each.

## Six more rehearsals

**The questions,** each of which was written here before its machines were borrowed. One machine has no tunnels, no shared disks and no hosts that steal.

- The fourth: does the revived hub now catch up, and where does a crowded machine's time go, the kernel's included?
- The fifth and sixth: why was the fourth two seconds behind for half a minute, and which pace is cheapest for a phone?
- The seventh: a hub's tunnel gathers the packets for each machine. Is it full with as many machines as the large run has?
- The last two: what is the p99 with all the changes, and do 60 real hubs add more than a hop?

Each was one run, on other machines than the last. All had about 3,900 nodes at 2,000 writes a second.
Unless the table says otherwise, 22 machines of 8 cores held 177 phones each, and of 7 hubs on 4 cores each, one lied and one died.

| | build | seconds | hosts took | `ok` | median; p99, ms | all agree, s |
| --- | --- | --- | --- | --- | --- | --- |
| 4 | 369cd44b | 75 | up to 47% | yes, barely | 535; 3,732 | 33 |
| 5 | the same, with [a log of each second](experiments/hub-seconds.patch) and trial paces | 30 | 26 to 50% of four hubs | no | about 7,000; unbounded | no |
| 6 | a trial with changes 1 and 2, the hubs' first changes, and five paces side by side | 60 | 17% of the mean phones' machine, and up to 42% | yes | 359; 1,400 | 6 |
| 7 | a trial with 1 to 3, and the phones on 176 machines of one core | 42 | | no | 684; 36,000 | no |
| 8 | baeed22d | 120 | 13%, and up to 38% | **yes** | **339; 866** | 11 |
| 9 | baeed22d, with 60 hubs on 3 cores each, of which 3 lie and 6 die | 45 | 11%, and up to 26% | **yes** | **313; 862** | 5 |

**Part of the gain is not the product's.** From the fifth run on, the replicas' folders were on the machines' own disks, where the median fsync takes 0.8 ms. They had been on a loop device over that disk, where it takes 3 to 6.
The fourth had half of its machines each way. Between those that lost under 5% to their hosts, that made a difference of about 15 ms to the median, and a phone was saving for three times as long on the loop device.
The eighth and ninth runs also have [the changes to hubs](a-hub-comes-back.md), which are what mended the revival.

### The slow start was a wrong verdict

In the fourth run the median rose to 2 s within ten seconds, stayed there for twenty more, and then fell to 340 ms by itself. The fifth run's log showed why: in the first five seconds each hub went from 1,600 links to 2,200.
A phone judges a hub over 20 s and at least eight writes. After a calm the time had long passed, so the eighth write ended the period, a few milliseconds into the load, before the other hubs could have listed it.
Three phones in four called one or two more hubs, and kept the old links for half a minute. A hub's step, which is half busy at a steady peak, had no room for that.

### The changes

1. **A hub has 2 s to list the end of a period** (`engine/hubs.go`). Links then grew by a twentieth, and the sixth run was at its steady delay within four seconds. That run also had the hubs' first changes, so this was not timed by itself.
2. **Hearsay is not sought while the lists are flowing,** for up to 10 s, on hubs and their phones (`node/hearsay.go`). Two seconds behind, every replica has doubts, and a search asks every link for up to 256 KB.
   One hub took in 130 MB in three seconds, which we put down to that, and another sent up to 7 MB of answers a second. No later run with the change was as far behind, so its gain is not measured.
3. **A phone that has only hubs saves at each step** (`node/pace`). It relays nothing, yet took 19 steps a second for 6 saves. Its gap is now 80 to 100 ms, times the square of the machine's crowding, and longer with its own waits and fsyncs, up to 400.
4. **A standby is asked after 300 ms,** not 150. A pull that the push then overtakes costs both ends, and there are most of those just when the hubs are late.
5. **The lab takes a clock's offset from the median pair of machines.** One write that died with its hub had moved four clocks by 0.9 s, and the fourth run's p99 by 270 ms.

The sixth run gave each machine's phones five paces, so that all met the same hosts. The processor time is the mean phone's.

| pace | ms of a core each second | median; p99, ms | second copies in the largest group |
| --- | --- | --- | --- |
| as it was | 22.4 | 341; 1,400 | 7% |
| a save at each step, 80 to 100 ms apart | 21.8 | 343; 1,365 | 6% |
| and longer by six times the step's share of the time | 20.6 | 359; 1,450 | 4% |
| that, from 150 ms | 18.0 | 400; 1,421 | 3% |
| the third, with a grace of 300 ms | 20.3 | 359; 1,443 | 1% |

The p99 is the same in each row, since four full machines decided it, and a phone gains only when its neighbours give way too. Between the 17 machines that lost under 15% it was 691 ms.
So the pace that was kept is short on a machine with room, and long on one without. The rule's constants were not tuned any further.
In the eighth run, machines that lost 27 to 38% kept a fifth idle, and had a p99 of 807 to 1,771 ms. In the sixth those had been 10 to 20% idle, with 967 to 3,770.

**A phone costs about a fifth less, and not the 40% that we had asked for.** It took 18.4 ms a second in the eighth run, on other machines. What is left is flat.
In the largest group signatures take 21%, assembling and admitting 23, saving 13, the fold 11, the two clients 12 and the collector 5. The lab takes 0.45 cores of a machine, of which its liars are two fifths.
`GOGC=200` saved 5% in the fifth run, for 20 MB more in the largest group, and was not kept.

### Wrong guesses

- **That fsyncs were the phones' trouble.** They are 1 to 4% of a phone's processor time. A machine that is short of processors has slow fsyncs too.
- **That the slow start was BBR's,** after a calm, or the hubs' tunnels. `ss` showed round trips of 105 to 120 ms and no queue, and a tunnel took half a core.
- **That fewer steps would save much by themselves.** Most of the gain is in fewer saves and larger batches, and needs longer gaps.

### The forecast

The density and the number of hubs have each passed once, and never together: the ninth run's hubs had only 250 links. The margin is 134 ms.

- **A hub has little room.** Its step is one goroutine, and is half busy on a good host. With 176 machines of phones its tunnel took 0.6 to 0.8 of a core, where it takes 0.45 to 0.65 with 22, and its step was 75 to 95% busy.
  The p99 between that run's good machines was 1.6 s. But machines of one core, some of which never caught up, and the shorter grace both made more work for the hubs.
- **Hosts differ.** One set of machines in six took a quarter to a half from most hubs. No run with all the changes has met such a set.
- **Not tried:** ten times as many authors behind NAT, and more than 256 machines. One machine that is lost, or late, fails the run.

So we guess that 40,000 are `ok` seven times in ten, with a p99 of 1 to 2 s, and within the second one time in four. For 30,000 on the same machines we guess 0.8 to 1.1 s.

## The run of 40,000

It was made once, at 6c07f287 with seed 40417, by [the commands](#the-commands) above. Its report, `groups-largest`, is **not `ok`**.
The median was 507 ms and the p99 **2,980**, and all 260,268 saved writes were in the other hubs' logs. [Where the time goes](where-the-time-goes.md#40000-phones) explains the tail.

**The forecast was too hopeful.** It gave `ok` seven chances in ten, and a p99 of 1 to 2 s. In the last two rehearsals the hosts had taken at most 38% of a phones' machine. Here they took 35 to 62% of 28 machines in 226.
Ten times as many machines and hubs also meet ten times as many rare faults, and one is enough to fail the run.

Seconds below count from the start of the warm-up. The load ended at 130, and the answers were checked from 170.

### What the checks found

Of 37,997 honest replicas, 37,995 had the oracle's tables and their group's hash. The six hubs that had lost power were level 20 to 22 s after their return. The other two replicas account for all 64 problems:

| problems | what they say | whose |
| --- | --- | --- |
| 56 | another hub's log has 260,268 writes, and the first machine's has 81,710 | hub 0 |
| 1 | clients were told of more writes than the first machine's log has | hub 0 |
| 5 | a table is not the oracle's, on two replicas | hub 0 and phone 6200 |
| 2 | the hubs have two hashes, and so has the largest group | the same |

Of the 1,965 sampled pairs that never arrived, 1,660 were hub 0's and 305 the phone's.
Both lacked writes, which explains their tables. **Whether the rows that they did show were right was not checked, and whether they said `synced` was not recorded.** Neither gave its metrics within the lab's second, and the run did not sample them.

**`unreachable_without_peers`, at 1,576, is the lab's timeout.** The lab gives all the replicas of a machine one second for their statuses, and counts one that does not answer as having no peers.
Those phones were on 27 machines, most of which were short of time. None gave its metrics either, each showed writes around the load's end, and none missed a sampled write.
Hub 0's `links` and `saving` are 0 for the same reason. The report's `parents_per_op` is from hub 0's short log, and the timeline has 52 to 60.

### Hub 0 stalled

| measured | hub 0 | the 50 other honest hubs that stayed up |
| --- | --- | --- |
| operations shown in the first 8 s | 6,590 | 12,487 to 15,497 |
| longest time without showing any | 11 s | 1 s |
| computing; in the kernel, ms a second | 1,214; 167 | 740; 233 on average |
| packets a second | 6,000 | 17,000 to 48,000 |
| memory at the start; at most, MB | 335; 868 | 316 to 345; 474 to 651 |
| its host took | 18% | 1 to 41% |

It was late from the first second, had come within 3,500 operations by second 20, and then fell behind for good. It never stopped: it saved up to 3,500 operations at a time, and three of its own writes took 9 to 13 s to save.
It had 59,376 writes just after the load, and gained only about 22,000 in the quiet that followed. Its machine was 30% idle. Its phones had other hubs, and the p99 without it is 2,849 ms.

**The cause is inferred,** since there is no profile, and it gave no metrics. Much computing, few packets and slow local writes suggest steps that took seconds.
The code allows that: a step takes in every frame that has come before it admits anything, and a hub [defers its phones](a-hub-comes-back.md) only in the 20 s after it has had no link at all.
So a hub that falls behind with its links up trades its backlog with every phone, as a revived hub used to. Why this one was late at first is unknown.
Hub 5 lost half of its time for 15 s, grew by 170 MB, and was level again within seconds. So being late is not always enough.

### A phone stalled too

Phone 6200 was in the largest group, on the worst machine, and was far behind, as others of that group there were. From second 59 it showed nothing but its own four writes, and used about 1% of a core.
It had three links when the load ended, and those writes reached other machines within half a second. The machine's 166 other phones were level by second 138, and it was still behind at 170.
So it was waiting for something, and not just starved. **The cause is unknown.** Six hubs had lost power at second 50, and the records do not say which hubs were its own.
In the simulator, a phone with steps of 1, 3 or 8 s, of whose hubs none, one or two then fell silent or withheld, caught up in all 36 trials.

### Wrong guesses

- **That hub 0 was the one address that every phone is given.** The lab draws each phone's first address evenly from the 57 honest hubs, and hub 0 began with as much memory as the others.
- **That its host was to blame.** Twelve hubs lost more, and kept up.
- **That hub 0 was the only replica behind.** The report prints ten problems, and the first 56 were the same one.

## What stands in the way

1. **A hub that is behind must defer its phones,** whenever that happens and not only on its return. A step should also bound the frames that it takes in. That is the open bug [hub-stays-behind](bugs/fixed/hub-stays-behind.md).
2. **The phone's stall must be found.** Rehearse with a starved machine whose phones lose a hub, and keep the status of each replica that is behind at the end. The lab should tell a status that timed out from one with no peers.
3. **A phone of the largest group cannot keep up on a machine whose host takes half.** It needs 4% of a core, and there are about 30 such among a machine's 168. Its own writes are then late everywhere.
4. **Even the good machines have no margin.** Between those that lost under a fifth the p99 was 986 ms, and the median 472 where the rehearsals had 313 and 339. Hubs now show a write after 465 ms at the median, and a write names about 57 parents. The run had no stamps, so the rise is not explained.
