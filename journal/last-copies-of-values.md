# Keeping the last copy of a value

## The problem

[The first check of values](checking-values.md) made its own fixes. One let an author erase its value, in a group that it had left, on the word of a peer that may read every group.
A story with a stolen hub's key destroyed the only copy of a photo that a row named. The earlier liar could not: it followed each `Unnamed` with a `Spare`, which ended the wait, and it read only one group.

## What may erase an author's value in a group that it has left

| | |
| --- | --- |
| a hub's word (cf901196) | loses data, as above |
| a drop | a drop goes ahead on a peer's word, which is why it keeps the device's own operations in a file. Not built |
| a wait that began before the device left | a value waits from when it is stored until a census sees its row. A kill in between would leave that wait running. Not built |
| nothing, until the device follows the group again (d1b82ab3) | a volunteer who moves keeps what she typed |
| the group's log, fetched unshown on a follower's word (chosen) | [works for a device that has only been narrowed](bugs/fixed/leaver-keeps-own-values.md) |

The author offers each such value until a follower has answered, once on each link.

## What an independent review of the other fixes found

The first three have tests that fail on the earlier code.

| finding | fix |
| --- | --- |
| An honest follower that lacked the row said `Unnamed`, and the author that had left stopped counting its only copy as unshared | `Unnamed` says whether the sender has the write. Comparing counts of writes would hang a sync on cancelled ones, which need not travel |
| After one bad read, a value was mended under a new label. The only copy then counted as shared, and could be evicted if another member's row was the one that named it | a file keeps its label, and a device's own value starts unshared |
| Errands let one member evict 8 of the 8 photos in a phone's cache | errands have a quarter of the cache, and are evicted first: 2 of 8. A restart forgets which values they brought, so each run can lose a quarter |
| By reading: a sweep was skipped if the log had not grown, even after a change of verdicts or groups | such a change counts as growth does |
| Each read of a newly written handle took its own census, which holds up saves | they share one. In 12 pairs the median value came 3 ms sooner, of 55. The writes' p99 did not change beyond the noise |

The index of handles lost nothing. A new story holds four last copies through renames, a dropped column, a stranded update, a drop, following again with no peer, a rebuild and an encryption.
Reading found no fault in the padding: frames are read by their counts, and commits are found by their salt.

## Wrong clocks

All 25 stories were played against a build whose `time.Now` jumps among −400, 0 and +400 days every 1.3 s, by an overlay of the standard library. Twenty-four held.
In the story under load, a hub erased a value early. Its liar claims that years pass, and the same story held once the liar stopped claiming that.
So a wrong clock together with a liar shortened the wait. The first verdict was that a device which has been off has no third source of time.
That confused the app with the machine. A phone's app is mostly closed, but the phone stays on, and its kernel counts the time since boot, sleep included. Nobody sets that clock.

| what bounds a peer's time | result |
| --- | --- |
| the calendar alone | in the model, a phone with a wrong clock and a liar erases after 24 hours, at seed 0 |
| no peer's time counts | an app that runs ten minutes a day keeps a value for 5.5 years |
| only readers of every group count, or only two peers together | fails a group with one hub of its own, and two liars still win. Not built |
| the uptime, with no peers at all | the least code, but a browser has no uptime, and a folder that moves to an older machine would gain that machine's. Not built |
| the calendar and the uptime (chosen) | the model passes 5,000 seeds with that phone added |

The cost is that time switched off no longer counts: a laptop that is shut down for 16 hours a day erases after 42 days. A device that is off when the row is deleted was already late by its whole absence.
No design can count that time safely. A device that starts and finds its clock and its only peer both 14 days on sees the same bytes whether they are right or not.
The same holds for a closed browser, which has no uptime. There a peer's time still counts by the calendar alone, since a page would otherwise keep personal data for years, and the hubs' copies outlast a browser's mistake.

## A device that only runs `sync`

The first sweep comes a second after a start, so that short commands do not pay for one. But `sync` took 0.1 to 0.2 s, so a device that never ran `serve` never began a wait.
With a wait of 6 s, it still held a deleted value after six syncs in 21 s. Every story had used `serve`.

| | |
| --- | --- |
| sweep at each start | the deletion has not arrived by then, and every command pays |
| have `sync` linger for two seconds | too short for a large database, and wasted when no value waits |
| sweep when a run's first sync is done, and wait up to 2 s for a peer's time only if a value waits (chosen) | the command, the HTTP call and `CheckSync` all get it |

## A damaged label

A value's label names its group. A damaged label read as the root's, so in a group that the device had left, the value counted as surely unnamed, and its author erased the last copy.
Such a value is now kept until a row names it, which mends the label. If its row was deleted, it stays until the owner removes it, and `verify` says so.

## Do values delay writes?

Six runs of `bench photos` on a busy shared disk had tripled the p99. The guess was the values' fsyncs, but no value is fsynced while that benchmark times writes.
Sixteen runs at once on an otherwise idle server, with `--seconds 80`, and so 800 writes for each p99:

| folders | p99 without photos, then with them, in ms | means |
| --- | --- | --- |
| on the disk | 435, 439; 399, 422; 456, 462; 405, 387; 553, 449; 523, 569; 454, 507; 447, 397 | 459, 454 |
| in memory | 467, 387; 444, 423; 377, 486; 487, 418; 442, 432; 514, 443; 473, 447; 425, 671 | 454, 463 |

`BenchmarkWritesBesideValues` does time writes during the fsyncs. One run on that server, over loopback:

| writes a second | values a second | p50 and p99 of writes, in ms | p50 of values |
| --- | --- | --- | --- |
| 100 | none | 23, 44 | |
| 100 | one of 3 MB | 23, 44 | 137 |
| 100 | one of 32 MiB | 24, 47 | 2,401 |
| 2,000 | none | 19, 44 | |
| 2,000 | 200 of 300 bytes | 20, 39 | 44 |
| 2,000 | four of 3 MB | 20, 41 | 141 |

That disk takes 32 MiB in 20 ms. A phone's flash may take half a second, with a save waiting behind it. An fsync after each MiB would bound that. It was not built, since no such disk was at hand to measure.
