# Readers that waste a phone's uplink

## The problem

The checker's `proxy` trial puts 600 kB behind a phone's uplink, which one copy takes 6.5 s to leave. With four members that ask for
everything and pass nothing on, it took up to 29.6 s of the 30 allowed, after all that is in [taking-turns.md](taking-turns.md).

I logged, once a second, what each link was pushed and what it pulled. In one round of 22 s (seed 3), about 2.2 MB were sent, and 0.6 MB of them were first copies.

- About 550 kB were pushed in the first two seconds, much the same operations to nine links.
- Two leeches pulled 560 kB, at moments when the honest peers had yet to ask. **The proxy took over 100 kB of each at once**, and in later
  traces over 200. The kernel then shows a short queue, while those bytes take their share of the uplink for seconds.
- Meanwhile honest links seemed stuck. Each was set aside and the gauge opened another slot, so several were sent the same bytes.

So the view of our own queues was wrong just when it mattered, and every mistake led to sending more.

## What was chosen

Make a wrong judgement cheap, where before we tried to make it rare.

- **Ranks.** A reader loses rank for branches, for announcing nothing and for being slow, and none waits for a worse rank. Being
  slow used to put a link out of the line. Now it only moves it down, so if the uplink is to blame, all move down together.
- **A reader that has announced nothing is fed by the clock**, at a third of a phone's speed while anyone else wants the uplink. No
  buffer can then swallow much. Its first acknowledgement ends that.
- **The gauge makes no trials.** More are served at once when those who wait have gone 3 s without being fed by anyone, which they
  tell us themselves. The trials, the search for dawdlers and the learnt gap between frames are gone.

The gauge is a third shorter, but the whole is not: 491 lines, against 440. `drain` and `load` still both watch a link's queue.

Three runs each on an idle machine, before (3756814) and after (9a6b052). The trial ran with seeds 1 to 4 in each.

| | before | after |
|---|---|---|
| `proxy`, the slowest round of each run, s | 21.2, 19.9, 18.5 | 11.4, 11.8, 12.7 |
| `bench backlog --history 5000`, s | 17.6, 16.7, 17.3 | 15.6, 15.9, 15.2 |
| `bench field` on 90 replicas, p99 in ms | 607, 625, 613 | 691, 629, 619 |
| `bench rejoin --history 5000 --missing 20000`, s | 2.3, 2.5, 2.5 | 2.3, 2.2, 2.6 |

The six figures for `field` are in the order of how long the host kept the machine's CPUs waiting, which was 37 s in the run that took 691.
On a busy machine, `trials -only invites,cuts,policies,proxy` with seeds 2 and 3 had a slowest round of 24.6 s before and 16.5 s after, in one run each.
`sim chaos` passed seeds 1 to 1,600 and 4,800 to 5,599. None of this has run on a thousand replicas.

## The attempts

Sockets were too slow and noisy to explore with, so I also used the tests' network: a phone with 600 kB, five good peers, and others that link first.
These are simulated seconds until the good ones have it all, over four runs: small and large operations, with queues seen by byte and by frame.

| Commit | Change | 4 slow readers | 4 slow relays | 4 leaves | 12 leaves | `proxy`, busy machine |
|---|---|---|---|---|---|---|
| 3984a1f | before | 12-23 | 26-35 | 11-16 | 12-54 | 24.6 |
| 43fc333 | no trials; honest links ignore leeches' queues | | | | | 18.1 |
| 0b09c20 | leeches paced | 15-57 | 25-36 | 11-17 | 11-69 | 15.1 |
| e9014b5 | silence counts only once something was sent | 17-66 | 25-36 | 11-17 | 11-69 | |
| e6ee116 | ranks | 9-10 | 9-14 | 17-24 | 61-68 | |
| 201e0e7 | a turn that feeds nobody costs a rank (undone) | 9-10 | 9-14 | 25-26 | 28-42 | |
| 59bbdc4 | judge each widening, and slowness by the peak (undone) | 10-17 | 14-25 | 17-22 | 43-54 | |
| 66cd286 | slow only if it had the uplink to itself | 11-15 | 12-16 | 17-19 | 48-68 | 21.9 |
| 3a74625 | a worse rank that is being fed goes on waiting | 11-15 | 12-15 | 17-18 | 43-68 | 17.6 |
| 9a6b052 | pushes paced too, and short queues when widened | 11-15 | 12-15 | 17-18 | 43-68 | 16.5 |

A *leaf* acknowledges all that it gets and has no other peer. Both changes that were undone also failed `TestNoReaderGivesUpWhileItWaits`.
Twenty leaves that each read 50 kB a second from a fast uplink, and would need 20 s, took over 150 s before and take 40 to 45 now.

The first three changes were enough for the checker, and I nearly stopped there. They had made slow readers that do acknowledge, which the checker lacks,
up to four times as costly. Ranks cured that, and at first let the queue on a quarter of a phone's uplink grow to 35 s, as one link after another was
blamed and the next one tried. It was 8 to 18 s at 66cd286, and 10 to 17 before. At an eighth, readers give up waiting, as they did before.

## Only reasoned about

- **Clocking every link by acknowledgements**, which would need no view of the kernel. A peer acknowledges in the order of its own log, so after a partition
  nothing comes back until we have fetched its backlog. That would slow the largest heals, which I could not test.
- **Sending each operation once**, and again only after some seconds. When those are up, the leeches take equal shares, so it needs ranks anyway. And
  a cap on repeats lets a slow first reader set everyone's pace.
- **A token bucket or one window for the whole uplink.** Neither tells slow readers from a slow uplink.

## What got worse, and what is left

- **Leaves get an equal share**, and so does a liar that acknowledges and passes nothing on. With large operations, twelve now cost 43 s where they cost 12.
  I did not find why that case had been quick. Four behind a proxy that hides 200 kB cost 36 to 39 s, and cost 24 to 40 before.
- Four readers that announce nothing get 4 MB each from a fast uplink in 7.7 s, where it was 3.3. One alone is not slowed.
- Without the kernel's queue, as on Windows, over QUIC and through relays, `bench backlog` takes 46 s and the `proxy` trial 15.5 s. That is
  one run each, over TCP with the system call switched off.
