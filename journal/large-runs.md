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
