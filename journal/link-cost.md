# What a frame costs

## The problem

At peak a replica sends and receives about 320 frames a second, and has 40 ms of CPU a second for that: 125 µs to
send one and receive one. A message through a stock libp2p host had been measured at 70 to 290 µs, almost whatever
its size. That suggested goroutine hand-offs and wake-ups, not bytes.

## What was measured

`BenchmarkFrame` in internal/mesh: one process with 16 peers sends each a 600-byte frame every 50 ms, in one burst,
and gets one from each at a moment of that peer's own. The figure is that process's CPU for a frame sent and a frame
received, with GOMAXPROCS=2, on loopback, on a busy 32-core virtual machine. Three runs each, at 839ea57. All four
paths are still in the product, as the first is only a fast case of the second, and the others serve stock peers,
relays and QUIC addresses.

| path | µs, median (range) |
| --- | --- |
| Noise alone, frames held in the kernel until the step (bd30d23) | **59** (57 to 61) |
| Noise alone (7d4bcc2) | 99 (96 to 108) |
| Noise and yamux, the peers being stock hosts | 172 (166 to 186) |
| QUIC | 474 (406 to 506) |

The number of threads matters too. In one run each, with GOMAXPROCS of 1, 2 and 32, held frames cost 38, 53 and 63 µs,
and unheld ones 72, 88 and 96.

## Decisions

**No multiplexer between replicas.** A link is one stream, so yamux adds only its send loop, its receive loop, a
12-byte header and a second layer of windows. The first idea was a lighter multiplexer of our own; that was not
built, because none is lighter still. Where libp2p negotiates the multiplexer, we propose the link's protocol
first and yamux second, so stock peers still connect. TCP's own window then gives backpressure and bounds memory.

**The sender writes.** `Send` must not block, which usually means a writer goroutine. Instead the socket under
Noise never blocks: it keeps what the kernel refuses, and only then is a goroutine started. Reads and writes are
raw system calls, so as not to wake the runtime's monitor. Neither of these was measured apart from the rest.

**Frames wait in the kernel.** I expected that to be the end of it, and the first run gave 141 µs (GOMAXPROCS=32).
What remained was waking a sleeping process 320 times a second for frames that it would not look at until its next
step. `Hold` raises `SO_RCVLOWAT`, so that small frames wake nobody, and `Collect` fetches them all before the step.
It adds no delay to what would have waited for that step anyway. New and busy links are not held, since there the two
ends may be taking turns. It works only on Linux and Android. In a profile of the result, the write call is 16%, the
read calls 8%, and the scheduler and its monitor a third, much of that for the step's own timer.

**Not the swarm, for direct links.** libp2p's swarm cannot dial an address without a key, will not dial while it has
a half-open connection, and has a backoff of its own. We use its Noise, multistream, yamux and QUIC directly, and a
swarm only for multiplexed connections, relays and hole punching.

## Throughput

`BenchmarkBulk`: one link for 10 s, slow start included, at a 100 ms round trip with 2% loss each way and 400 Mbit/s.

| | MB/s, three runs |
| --- | --- |
| TCP with BBR | 10.4, 9.9, 10.9 |
| TCP with CUBIC | 0.14, 0.13, 0.10 |
| QUIC | 0.21, 0.22, 0.18 |

So the default is TCP, with BBR where the kernel has it. QUIC is hardly better than CUBIC under loss and costs eight
times the CPU, so it is set up only if an address asks for it. Its first figure was 33 MB/s, which was wrong: it
dialled from a wildcard socket, and the data went round the lossy link. It now dials from the address it listens on.

## Noticing a dead link

`TCP_USER_TIMEOUT` ends a link after 10 s of unacknowledged data. That leaves an idle dialler, whose peer gave up
during a partition, believing in the link, and it is the one that must redial. So something has to be sent every 15 s or so.

TCP keepalives were reasoned about and not built. Linux applies the user timeout to them, so on a link idle for
longer than that, one lost probe (4% of them, on field links) would end it. A two-byte beat is ordinary data: TCP
retries it, and it works through relays and proxies.

With 30 idle links (`BenchmarkIdle`, one run each) a process receives 311 bytes a second, Ethernet headers included,
and uses 0.05% of a core and 10 MB of anonymous memory. I first had each side answer a beat with its own, to carry the
ACK (bd30d23). That cost 388 bytes a second, probably because the kernel acknowledges at once after a silence, and each
answer brought the next beat forward.

The price of the user timeout: a peer that reads nothing at all for 10 s while its buffers are full is dropped,
and must reconnect. One that is paused under light traffic was kept for 35 s. [That is now 20 s](bugs/fixed/swallowed-link-outlasts-promise.md), with a beat every 10 s.

## Memory under attack

Thirty peers that each send all but the last byte of the largest frame (`BenchmarkHostile`) added 43 MB when the buffer
grew fourfold at a time (7d4bcc2), and add 35 MB now that it is read in pooled pieces;
33 MB of that is the bytes themselves. A shared budget for large frames would lower it, and was not built: liars could hold
the budget and stall an honest peer's frame.

Connections that arrive over QUIC are bounded in number once they are set up, but each has libp2p's own window of up to
15 MB, and a dead one takes QUIC's 30 s to notice. Do not listen on QUIC in the open until that is tightened.
