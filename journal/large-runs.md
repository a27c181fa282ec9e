# Runs on many machines

Each run is listed with the question that it was to answer. The machines have 8 shared cores. Links between them have a round trip of 100 ms, 2% loss each way and an MTU of 1,500,
and go through tunnels that use the machines' own cores.

## 1,000 replicas with stripes

**The question.** [Stripes](stripes.md) halve the delay in a model of 1,000 replicas, and in the simulator with 200. An earlier trial of them on 1,000 real processes gained nothing.
Was the allowance for pushes the cause, or do the extra packets cost a real replica more than they save? One machine holds too few replicas for a write to take more than two hops, or to have 128 parents.

**The run** was dc9ced24 on 80 machines, for a minute. It was **not `ok`**: the median was 678 ms and the p99 28 s, at 148 µs and 844 bytes an operation.
Four machines fell over five seconds behind, and their hosts took 32 to 56% of their time. On the median machine a third of the operations were pulled, and each replica had choked 2.5 of its 16 links.
By a profile of 70 replicas, signatures took 17% of the time, sending 13, assembling 12, the fold 11, admitting 10, staging 7, the collector 7, receiving 5, the journal 4 and the change stream 4.

## 300 replicas on 24 machines: what a busy replica should give up

**The question.** Which of the three things that a busy replica does turns the stripes off: reading fewer lists, taking longer steps, or taking late receipts for a queue?
The hosts steal time unevenly, which one machine does not imitate. The density is the same as above.

**The runs** were 20f99635 with each change added to the last, one after another, for 20 s each.

| | p50, ms | p99 | most stolen | `ok` |
| --- | --- | --- | --- | --- |
| as it was | 333 | 3,550 | 46% | yes |
| only a replica that is behind reads fewer lists | 341 | 3,010 | 30% | no, see below |
| and steps lengthen to 30 ms, not 80 | 346 | 906 | 40% | yes |
| and late receipts are ignored | 560 | 7,150 | 54% | yes |

Where machines have a third to spare, stripes work on real processes: the median is about 340 ms. The p99 follows the stolen time as much as the build, so single runs settle little.
The second and third changes were kept, since they did no worse, and since steps of 40 ms save only 3 or 4% of the processor.

The second run is void. All four had one seed, and so one set of keys, and its replicas started while a slow machine still served the first run's operations. The lab's check of the order caught that. Give each run its own seed.

## 1,000 replicas: where the delay goes

**The question.** Even on the machines with most room, the p99 was twice the model's. Which wait does the model lack? Stamps on each hop of sampled writes say that, among 24 replicas on one machine,
most of the tail is time for which the frontier holds an operation back. But 24 replicas have too few different views, and paths that are too short, to say that of 1,000.
So one run on 1,000 takes those stamps, and changes one setting every ten seconds: the frontier, the stripes, the steps, and what a busy replica gives up.

**The run** was fe566b8b with the stamps, on 80 machines for four minutes. It was **not `ok`**: the median was 664 ms and the p99 32 s, at 150 µs and 873 bytes.
Hosts took 45 to 60% of three machines, whose replicas got a fifth of a core each, and fell up to 90 s behind. These are the other machines' waits, in ms, as the median and the p99:

| how it came | share | until it is listed | then until its bytes come | then for its parents | then for the frontier and a save | fsync and fold |
| --- | --- | --- | --- | --- | --- | --- |
| from its author | 1.5% | 100; 339 | 0 | **111; 371** | 24; 353 | 6; 97 |
| second hop | 6% | 290; 505 | 0; 129 | 4; 213 | 29; 353 | 5; 60 |
| third hop | 9% | 351; 615 | 0; 195 | 4; 141 | 53; 339 | 6; 60 |
| by a stripe | 80% | 389; 1,242 | 47; 288 | 4; 212 | **69; 350** | 7; 129 |
| pulled | 3.5% | 374; 10,031 | 256; 524 | 6; 1,371 | 53; 579 | 9; 285 |

So a write waits for its young parents once, at its first hop, and for the frontier once, at its last. A hop takes 100 ms at the median, and 209 at p90, since TCP has so often just lost a packet.

Each setting had ten seconds, so the rows are rough. The p99 is that of the median machine. The first three rows came while the network was still recovering from its start.

| setting | p50 | p99 |
| --- | --- | --- |
| unchanged, at the start | 755 | 1,634 |
| 256 heads; 600 heads | 673; 677 | 1,791; 1,415 |
| nothing is held for over 60 ms, up to 400 heads | 636 | 1,384 |
| unchanged, four times later | 584 to 675 | 1,294 to 1,785 |
| **a replica whose steps take 60% of its time relays nothing, and takes two copies** | **538** | **995** |
| the same at 45%, which a third of all replicas reach | 635 | 1,387 |
| late receipts are never taken for a queue | 530 | 1,436 |
| a pull waits 30 ms for the stripes; 200 ms | 572; 563 | 1,407; 1,185 |
| 2 stripes; 4 | 611; 629 | 1,295; 1,677 |
| the youngest fifth is flooded; the youngest sixteenth | 576; 661 | 1,392; 1,497 |
| twice the allowance for pushes | 592 | 1,438 |
| steps of 30 to 50 ms; of 12 to 30 | 680; 646 | 1,542; 1,466 |
| a save at every step | 746 | 1,871 |

**The wrong guess** was that the frontier is the trouble. A wider one saves 60 ms at the last hop, and costs as much at the first, since a write then names younger parents.
Only one setting clearly helped, and it became [what a slow replica gives up](a-slow-replica.md).

## 1,000 replicas again, with cheaper operations

**The question.** Do the machines that lose half of their time now keep up? And with slow replicas out of the way, do the order in which held operations are shown, and the test for a queue, matter?

**The run** was 61197b92 with the stamps, on 80 other machines for 210 s. It was **`ok`**, with a median of 443 ms and a p99 of 986: by the minute 1,236, 788, 820 and 875.
An operation took 122 µs and 1,057 bytes, and a commit's p99 was 209 ms. Hosts took up to 41% of a machine, where they had taken 55%, and a signature took 45 µs, where it had taken 65. So the machines were better too.
The first 30 s were the slowest, and one machine does not show that. The cause is not known.

| setting, for ten seconds | p50 | p99 of the median machine |
| --- | --- | --- |
| unchanged, five times | 403 to 464 | 609 to 684 |
| nothing is held for over 150 ms, up to 256 heads | 407 | 605 |
| the frontier's room goes to the oldest that are held; to the youngest | 416; 390 | 609; 599 |
| a link has a queue once its receipts are 150 ms late, not 60 | 394 | 618 |
| the same with 2 stripes; and with the youngest fifth flooded | 413; 418 | 692; 708 |
| the same with 3 stripes, and the oldest first | 391 | 594 |

None gained more than the noise, so none was kept. The code of the stamps and the settings is in the history, under "trace:".

## 1,000 replicas with faults, and beside the release

**The questions.** One thread and longer steps suit a hundred replicas on one machine. What do they cost where a write takes four hops?
Does the network now recover from starving, a partition and a power cut, which it never has at this size? And how does 4376b9f1 do on the same machines?

**The runs** were cc84053c and 4376b9f1, each with its own lab, one after another on the same 80 machines. One machine lost 40 to 48% of its time for minutes together, and decided the first two p99s.

| run | p50, ms | p99 | µs an operation | parents | bytes | `ok` |
| --- | --- | --- | --- | --- | --- | --- |
| cc84053c for 135 s, with the settings below in turn | 449 | 1,365 | 115 | 120 | 982 | no: one replica needed more than the 8 s that it had to settle |
| 4376b9f1 for 60 s | 622 | 1,745 | 164 | 305 | 499 | yes |
| cc84053c, in the minute before the faults | about 440 | 820 | 103 | 119 | 980 | yes |

| setting, for 20 s or more | p50, ms | µs an operation |
| --- | --- | --- |
| one thread; steps of 30 ms, and saves of 64 | 457 to 485 | 106 to 112 |
| one thread; steps of 20 ms and saves of 25, until the processor is short | 411 to 432 | 116 to 120 |
| two threads; the longer steps | 468 | 110 |
| two threads; the shorter steps | 412 | 120 |

So the longer steps cost 50 ms and save a tenth of the processor, and they stay, since the slowest machine decides the p99. The second thread makes no difference here.

**The faults** came in one run of 290 s, which was `ok`, so nothing that had been confirmed was lost.

| fault | result | bar |
| --- | --- | --- |
| a tenth of the machines get a quarter of their time, for 30 s | the healthy replicas' p99 is 875 ms, and the starved are level 34 s after their release | 1,000 ms |
| a partition in halves, for 30 s | the median is under a second after 45 s, but 150 replicas were still behind at the next fault, 55 s after the healing | 30 s |
| a power cut on a tenth of the machines, 55 s before the end | one hash 21 s after the last write | 10 s |

The starving was shorter than the 60 s of the release's run, so those two do not compare. After the partition an operation took 156 to 192 µs, and the machines were full.
The first ten seconds of every run are its slowest calm ones, with a median of about 700 ms.

## 1,000 replicas: the partition again, and on fewer machines

**The questions.** Catching up has since been made cheaper. Does a partition now heal within its bar? And how do 1,000 replicas do on 48 machines, which has never been tried?

**The runs** were 40773081, and both were `ok`. The hosts took at most a quarter of a machine in any minute, so these were the best machines so far.

| run | p50, ms | p99 | µs an operation | bytes | bar |
| --- | --- | --- | --- | --- | --- |
| 80 machines, two calm minutes | about 410 | 791: by the minute, 871 and 610 | 97 | 1,020 | 600 |
| 48 of those machines, 90 s | 828 | 4,208 | 107 | 861 | 1,000 |

On 48 machines the mean one was a fifth idle, and about 20 replicas fell steadily behind.

A partition of 30 s followed the calm minutes. **All had recovered 38 s after it healed,** where the bar is 30, and an operation took 132 µs meanwhile.
By `perf` on six machines, the largest cost that was new in that time was the change stream's search for conflicts, at 9%. That has since been made cheaper. Reading old operations from the log took 6%, and the collector 6%.

## 1,000 replicas for ten minutes, beside the release

**The questions.** No run of this design has lasted over five minutes. Does the p99 stay level for ten, and what does 4376b9f1 do in ten minutes on the same machines?
A held operation now earns room by waiting, and stripes start at once. Do those help or hurt where writes have over a hundred parents? And do the bars for the three faults, at their full lengths, and for 48 machines hold?

**The runs** came one after another on the same 80 machines, once each, and all were `ok`.

| run | p50, ms | p99 | worst minute | µs an operation | parents | bytes | a commit's p99 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| d1b82ab3, 30 s | 470 | 866 | | 109 | 118 | 997 | 69 |
| 32f54150, with both changes, 30 s | 436 | 753 | | 109 | 151 | 994 | 78 |
| 4376b9f1, ten minutes | 552 | 1,235 | 6,734 | 159 | 301 | 513 | 119 |
| **79b481c0, ten minutes** | **402** | **629** | **705** | 102 | 143 | 972 | 53 |
| 79b481c0 on 48 of the machines, three minutes | 1,037 | 23,505 | 34,029 | 121 | 165 | 850 | 480 |

**The p99 stays level, and under a second.** By the minute it was 651, 635, 706, 639, 584, 601, 639, 601, 655 and 595. So the bar of 600 for the worst minute is missed. The release's minutes ranged from 845 to 6,734, since a few replicas stayed behind for minutes.
The hosts took more from the new build: up to 39% of a machine in a minute, against 23%. The two changes were not timed apart at this size. The first ten seconds are still the slowest, with a median of 604 ms where it was 681.
[Starting the stripes at once](how-long-a-write-is-held.md#the-slow-start) was taken out after these runs. It shortened the five seconds after a jump in the rate.
These runs kept their folders on the machines' own disks. Earlier runs, and the one with faults, used a loop device, whose fsync is slower but which can lose power.

**48 machines are too few.** They were 12% idle, and 35 to 100 replicas fell steadily behind. All agreed 32 s after the last write. The earlier run there gave 4,208 ms, but was half as long, on machines where an operation took a tenth less.
The wider frontier may have a part in the difference, since writes named 165 parents. That was not tested.

**The faults** came in one run of 325 s at 79b481c0. It was `ok`, so nothing that had been confirmed was lost.

| fault | result | bar |
| --- | --- | --- |
| a tenth of the machines get a quarter of their time, for 60 s | the healthy replicas' p99 is 915 ms. About 16 replicas were still behind a minute after the release | 1,000 ms |
| a partition in halves, for 31 s | **all had recovered after 40 s.** The median was under a second after 20 | 30 s |
| a power cut on a tenth of the machines, 55 s before the end | one hash 2.6 s after the last write | 10 s |

In that run's first 30 s, hosts took half of two machines, and the calm p99 was 1,428 ms. So a starved machine can still cost the second. In the first 20 s after the partition the mean replica showed 3,000 operations a second, on machines that were full.
