# What a slow replica gives up

A replica that is short now goes on relaying until it is behind: see [one-rule-of-pacing.md](one-rule-of-pacing.md#under-shortage).

## The problem

Among 1,000 replicas, the p99 is that of the one or two machines whose hosts take most of their time. A replica there went on pushing about three copies of everything, and taking in as many,
until it was a second behind. Only then did it read fewer lists. By that time its stripes had stopped, so it pulled everything, and it seldom caught up.

A profile of five replicas on one core showed that being behind made nothing cheaper: an operation took 130 µs, as on a healthy replica. Larger batches saved on saves, and lost as much to the collector.
Links were 17 µs of that, and the packets cost the machine about 50 more in its kernel and tunnels. The rest is verifying and folding, which no replica may give up.
So the most that can be had is about a fifth, and it must be had *before* the replica is behind.

## The rule

A replica is *short* once its steps, with their waits for a processor, take 60% of its time, and for five seconds after that. It then pushes only its own writes, and lists a packet at a time.
It asks its six best links for two copies, and for no young operations. It still serves a peer that depends on it, or that follows only some groups. One that is behind also reads fewer lists, as before.

## What it gains

`field --nodes 16 --writers 40000 --seconds 18`, with five replicas pinned to one core, alternately:

| | p99, ms | commit p99 | replicas that fell behind |
| --- | --- | --- | --- |
| without the rule | 1,660; 3,586; 2,820 | 214; 638; 535 | 0; 5; 5 |
| with it | 688; 768; 749 | 137; 147; 92 | 0; 0; 0 |

The other options each had ten seconds on [1,000 replicas](large-runs.md).

| option | result |
| --- | --- |
| a threshold of 45%, or 50% | up to a third of all replicas stop relaying, and the median rises by 35 to 50 ms |
| three copies from nine links | no difference, at a time when few replicas were short |
| steps of up to 60 ms | 30 ms more at the median |
| saves at least 55 ms apart | 25 ms more at the median, and no saving that could be seen |

## Two changes that came with it

**A pull waits 200 ms for the stripes at peak,** not 100. A pull takes 250 ms, so nearly all of those that were made at 100 lost to a push. With the cheaper operations of the same build, pulls fell from a third of all operations to an eighth.

**Where most links have a queue, a reader asks for no hints of signatures,** and waits only 100 ms. CUBIC with 2% loss carries barely three copies, and the hints' 32 bytes took it over the edge.
These are single runs of `sim latency --nodes 60 --rate 2000 --cubic`:

| | p50, ms | p99 | bytes |
| --- | --- | --- | --- |
| 4376b9f1 | 406 | 534 | 408 |
| stripes | 358 | 577 | 783 |
| and hints | 487 | 982 | 909 |
| *not kept:* copies shrink while a third of the links have queues | 442 | 720 | 486 |
| *not kept:* the same, but never below two, and no hints | 462 | 682 | 704 |
| no hints while two thirds have queues | 411 | 670 | 783 |

**So with CUBIC at peak the p99 is still a quarter worse than the release's.** Shrinking the copies failed because pulls gather on the quickest links, whose queues then never end.
