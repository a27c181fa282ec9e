# A lossy link for 1,000 replicas on one machine

## The problem

The benchmarks need a 100 ms round trip, 2% loss and a rate limit for each device. Loss has to hit real packets
below TCP: most of the tail that we care about is retransmission and congestion control, and a proxy that delays a
byte stream shows neither. 1,000 replicas with 16 peers each send a few hundred thousand packets a second, and they
need most of the machine's cores themselves.

## Options

Only the last was built.

- **A TCP proxy.** Cannot lose a packet.
- **netem, and a namespace for each replica.** The least CPU, but it needs kernel modules that many machines and
  containers lack, and 1,000 namespaces and veth pairs.
- **TUN with mirrored addresses**: dial 127.10.x.y and rewrite it to 127.9.x.y. Needs no routing rules. But a replica
  that learnt a peer's real address from libp2p would go round the link, and nothing would say so.
- **TUN with a routing rule.** Whatever a process sends to 127.9.0.0/16 goes into the interface, although those
  addresses are local; what is written back is delivered. No packet is rewritten, and none can go round.

A worker for each queue (up to 8) wakes every 0.5 ms, instead of for each packet. Packets wait in two timing wheels.
A rate limit is one atomic number, the time until which the device's line is busy, so workers share no locks.

## Measured

`BenchmarkPackets`: 200-byte UDP packets among 1,000 devices for 2 s, 8 workers, a 32-core machine, one run each.

| offered a second | over 5 ms late | dropped unread |
| --- | --- | --- |
| 200,000 | 0% | 0 |
| 400,000 | 0.006% | 0 |
| 800,000 | 17% | 5,512 |

With 100 replicas flooding, the link carried 5.7 million packets in about 40 s, and the whole lab, with its HTTP
clients and 100 change streams, took 2.7 cores.

## What I got wrong

**I raised the priority of the link's threads alone.** On a saturated machine (5% idle), 11% of packets were still
late, and the load generator's p99 lateness was 206 ms. My guess is that the workers waited for the process's other,
starved threads whenever the garbage collector stopped the world; I did not confirm that. Now the whole lab runs
ahead of the replicas while it measures. The next run had 0.9% late and 5 ms, but the product had changed in between
and sent a fifth of the packets, so the two are not a clean comparison. Without the right to raise a priority nothing
is raised, and `late` says what came of it.

**A late worker could see queues that were not there.** It compared a packet's old due time with a line that other workers
had used since. An overloaded run of 1,000 replicas counted 405,537 overflows at a small share of the lines' rate, and
reading the code gave this as a way. I could not reproduce it with `BenchmarkPackets`, so it may not be the only one.
A worker now looks again with the present time before it drops, and the counts leave out the start-up.
