# Groups under load

**The problem.** The whole network is 40,000 processes on 256 machines of 8 cores, which is 156 a machine. The first run at that density (832eacd, 3,744 processes on 24 machines)
had a median of 12 s, and did not converge.

**A small cluster predicts a large one.** The largest group always has 18% of the members and 375 of the 2,000 writes a second, so a machine's load depends only on how many processes it has.

| processes a machine | p99, ms | idle | commit |
| --- | --- | --- | --- |
| 72 | 803 | 50% | 3a4e37e; one machine's receivers |
| 100 | 1,069 | 28% | the same |
| 156 | never arrived | 7% | 832eacd |

**Where the time goes.** An operation that arrives alone pays for a whole step, an fsync, a fold and a live query. From the run at 156:

| operations shown a second | 8 | 30 | 93 | 184 | 248 | 547, a hub |
| --- | --- | --- | --- | --- | --- | --- |
| percent of a core | 1.6 | 2.8 | 3.7 | 4.4 | 4.8 | 9.3 |
| µs an operation | 1,929 | 904 | 403 | 238 | 193 | 171 |

Had the largest group and the hubs kept up, I estimate that the replicas would have needed 7.5 cores. The machines' network tunnels took 2 more, and the lab half of one.
The profile of a quiet member is flat: a fifth is switching threads, a sixth the runtime's monitor, and nothing else of ours is over a tenth.

**Wrong guesses.**

- I expected longer steps to save a quiet member a fifth. Side by side in one run, 45 ms against 20 ms cost 4.05% of a core against 4.11%. It was not committed.
- A profile suggested that holding and releasing sockets was dear. It is 1.2%.
- I expected phones' links to be what failed. With processors to spare, the simulator (`sim latency --groups 600 --nodes 400 --rate 2000 --phones 66`) gave 1,161 ms before leaves were reworked
  in 3a4e37e, and 897 after. Only the largest group is near the bar. The others are at 600.

**Hubs starve first.** A fair scheduler gives every process what it wants up to an equal share, so the ones that want most get the whole shortfall. Hubs showed 547 of 2,000 operations a second,
and small groups that meet only at hubs waited for them. In the field a hub has its own processor, so the lab now gives it nine times the weight (e835edc).

A starved hub also took its own late steps for a narrow uplink, and choked all but its best lists. Those of other groups cannot stand in for a group's only carrier, so such a list is now never choked (ccca1f2).

**400 replicas on one machine miss their bar.** At e1149f2, with two thirds phones and discovery, the p99 was 1.3 s in the first ten seconds and grew to 50 s, and several replicas had not
converged 40 s after the end. The machine was 14% idle, an fsync took 85 to 160 ms, and hubs used half to three quarters of a core each while falling behind. The simulator passes the same load with hubs 4.5 times
as slow as a laptop, so the cause is something that it lacks. One candidate was mended afterwards and has not been measured: hubs closed links beyond 128, which were redialled without end (b218d3d).
The next things to try are 300 replicas, a hub's profile under that load, and fewer links to hubs from members of large groups.

They converge now. With the changes in [a-light-load.md](a-light-load.md), three runs at 7e4cbaa had a p99 of 901 to 962 ms, and 962 to 1,032 for the phones.

**The largest runs.** Both had 100 processes a machine, and favoured their hubs. At 156, which 40,000 would need on the 256 machines that could be had, a rehearsal had a p99 of 25 s. So we ran the most that the budget allowed at 100.

| processes | commit | median, ms | p99 | all but the 16 largest groups | the largest group | hubs | one hash |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4,000 | 7e4cbaa | 560 | 2,027 | 772 to 787 | 1,472 | 62,006 | 13 s |
| 20,000 | 753c946 | 727 | 35,774 | 1,146 to 1,193 | 3,658 | 96,277 | not in 30 s |

The tail is the hubs. One needs about half a core, and some hosts took up to a third of their machines' time, so the hubs there fell further behind for as long as the load lasted. Members were held up much less.
A hub shows eighteen times as many writes as the average member, so the 1% who are hubs make a sixth of the pairs. What to try next is a machine of their own for the hubs, as they would have in the field.

One of the 200 machines was lost during the second run, and its record with it. The model therefore lacks 581 writes that the replicas hold, and could confirm no table. The run is not `ok`, and says nothing either way about wrong answers.

A wrong guess: that a small cluster predicts a large one. It does for the load, but the p99 follows the worst few machines, and a large cluster has more of those.

**Joining.** Over a phone's link, from 12 million operations, one run each: the median volunteer took 169 s and 77 MB for 210,533 operations, and a member of the largest group
1,858 s and 745 MB for 2,286,107. Both ran at 1,240 operations a second, which is the link's limit at 150 bytes each.
