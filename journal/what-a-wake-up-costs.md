# What a wake-up costs

## The problem

A replica that sleeps between operations pays mostly for waking. At fa292cb2 a phone's wake-up that saves cost 1.3 ms of processor time, where the hardware needs 0.3.
And `field --nodes 10 --rate 200 --link none` cost about 900 µs an operation, three times what it did before [replicas with time to spare acted at once](one-rule-of-pacing.md).

## Batches in a small mesh

Each replica of that run woke, saved and told its streams for nearly every operation. These trials fixed the least gaps by hand, once each, on four cores of a busy machine.

| least gap between steps; between saves | median, ms | µs an operation |
| --- | --- | --- |
| as before | 7.9; 9.0 | 803; 891 |
| 10 ms; none | 10.5 | 721 |
| 15 ms; none | 14.0 | 640 |
| 20 ms; none | 16.0 | 642 |
| 24 ms; none | 16.6 | 511 |
| 6 ms; 17 ms | 15.9 | 733 |
| 20 ms; 19 ms | 18.5 | 548 |

So spacing out the saves alone buys little for its delay, and a save should follow each step at once.
A longer gap for every replica would be wrong, since in a large network an operation waits for a step at each hop.
**So only a replica on which nobody waits gathers a batch** (`engine/batch.go`). It hears the authors themselves, has no followers, and is not the centre of a star.
It waits as long as ten operations take to come, 25 ms at most, and not at all below 40 operations a second, with under five links, or while a client waits for a procedure's answer. Its own writes go out at once.
