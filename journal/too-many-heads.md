# Too many heads: 40,000 writers after a stall

## The problem

A write names every head that its replica shows, and there are as many heads as writes in flight. At 2,000 writes a second that is about 570 in the calm, and 10,000 after a stall of five seconds.
An operation can name 1,024, so each write then needs ten merges. That is more work, so more delay, so more heads. A thousand writers cannot make more than a thousand heads, which hides the loop.

`overload --writers 40000 --stall 5` showed it, with processors 65% busy. Eight replicas at af52871 had a p99 of 730 ms before the stall, and never recovered: 44,000 merges for 110,000 writes, and 2,300 bytes an operation at the end.

## The rule

A busy replica shows at most 1,000 heads, and 32 while it is behind (`history/frontier.go`). What is due and would make more is held back in the window.

- An operation that names a head is shown with all its ancestors, since it takes that head's place.
- Any room that this leaves goes to held operations chosen at random. So different replicas' writes name different ones, and soon cover them all. This is the tip selection of the Tangle (Popov, 2018).
- Grants, revocations and whatever `after` names show at once, with their ancestors alone.
- All is shown after two seconds with under 256 operations a second, after a minute in any case, and when the window reaches 96 MB.

It is a rule about showing only. No write waits, the write path is unchanged, and so is the format. It replaced the rule that a replica which is behind shows only every few seconds (974ccdc).
That did nothing for a device that writes once in 20 s, and a half-full window forced it to show every two or three seconds anyway.

We had planned that a few writes, chosen by lot, would name all that their replica holds. That puts ten merges and a fold of 10,000 operations in the way of a commit. It was not built.

## What was measured

**The simulator, at a sixteenth of the scale:** 125 writes a second, 64 parents to an operation, work sixteen times as dear, and every replica a writer. Nothing is validated for 5 s. The scaling was not committed.

| replicas | heads shown | p99 under 1 s again, after the stall |
| --- | --- | --- |
| 200 | all | never: 5 to 7 s, with the processors full |
| 600 | all | never: over 19 s, and rising |
| 200; 600 | 61 | 11 s; 11 to 13 s |
| 200 | 61, and 6 to 20 while behind | 10 to 12 s |
| 200, after four times the rate for 20 s | 61 | 98 s, which is what the spare 35% allows |

**Real processes,** one run each.

| | replicas | µs an operation, before and after | parents after | outcome |
| --- | --- | --- | --- | --- |
| no rule (8765749) | 20, quiet machine | 190; 280 to 400 | 840, and 48,000 merges | never recovers |
| 1,000 heads (c5bbf34) | 20, quiet machine | 215; 340 to 370 | 950, and 2,900 merges | never recovers |
| and 200 while behind (not kept) | 20, quiet machine | | | draining, at 1,900 to 2,600 shown a second, but not done when the run ended |
| and 32 while behind (974ccdc) | 6, busy machine | 300; 250 to 390 | 560 to 680 | the backlog is gone in about 22 s, and the run is `ok` |

The last machine's calm p99 was 1.3 s, so that run has no `recover_s`. Its `commit_p99_ms` was 1,100, against a bar of 100: a replica that is catching up uses all its processor time, and a commit waits its turn.

**A surge is not cured.** After four times the rate for 20 s, the six replicas had not recovered three minutes later. The backlog is about 90,000 operations, and a write that covers them comes that far behind.
They do not fit in the window, so it most likely showed them all, and the merges returned. The load generator then fell behind too, so the run says no more than that. The cure is probably to keep held operations on disk.

On 1,000 real replicas, the same commit cured a collapse that followed the release of starved machines: an operation then cost 182 to 188 µs, where it had cost 286.

## Later: the stall

Three changes followed. The frontier narrows with the square of the lag, so that there is no threshold (17f3ae5, 1b5f49b). A large choice is staged in slices. And a local write goes before steps (04385b2, ccdc8df).
Forty replicas then recovered from the stall for the first time: in 37 s at 986f9b4, with a `commit_p99_ms` of 204. That was its best run. In four later ones, at 7e4cbaa and 753c946, the p99 had not come back under a second when the writes stopped, 40 s after the stall.
The rule is still needed. At 753c946, on one machine, one after the other:

| | p99 of the whole run, s | one hash after the last write | `commit_p99_ms` |
| --- | --- | --- | --- |
| with the rule | 9.7 | 7.3 s | 172 |
| with no limit on heads | 56, with 29,000 merges | not in 40 s | 191 |

A stall leaves 10,000 operations to make up, and a replica that is behind pays about 220 µs for each operation where it paid 187. That leaves little of the 35% that it has to spare.
Calm, the same 40,000 writers had a p99 of 787 ms.

## Later: the surge, which is still not cured

Four times the rate for 20 s leaves a backlog of 150,000 operations. At 986f9b4, forty replicas had twice that three minutes later, and the lab then ran out of memory making the writers' merges.
Sixteen replicas showed the same, so the trials below used those, and logged the window every two seconds. None was committed but the last.

| trial | what happened |
| --- | --- |
| A window eight times as large, and holding for three minutes | No better. The window was not what gave way first. A replica that admitted under 256 operations a second for a moment took the network for quiet, and showed all that it held: 25,000 heads at once |
| And a replica that is behind never counts as quiet | Most held on, to 190,000 operations and 390 MB. The quickest still let go, since their peers were slower and sent them little. But 37% of one replica's time went on finding its heads |
| Find the heads a word of parents at a time (7e4cbaa) | Kept. Each list that was opened again went through every parent in the window, so falling behind had made a replica dearer |

The second trial also lets a liar who trickles operations, and claims a backlog, hold back showing for a minute. It did not cure the surge, so it was not worth that.

**The bottleneck** is that a replica must hold the whole backlog until later writes cover it, at 2 to 3 KB an operation. It cannot afford that, so it shows everything, and each write then needs dozens of merges.
The benchmark makes this worse than the field would. Only its real replicas choose which held operations to name, so a dozen of them cover about 400 a second, where 40,000 devices would cover 60,000. The scaled simulator, in which every writer chooses, recovered in 98 s.

What to try next: write held operations to the log without showing them, so that the window is no bound; and let each of the benchmark's writers make its own choice.
Held operations have since been paged out to a scratch file, which makes the window five times as large: see [peak-backlog](bugs/peak-backlog.md).

## What it costs

- While a network recovers, others' writes are validated and relayed, but show a round or two of writes later.
- The window may grow to four times its usual limit, which is 96 MB.
- Whoever has a thousand keys, or delivers most of a replica's operations while claiming a backlog, can delay its showing of writes that name none of its heads, by a minute at most.

## Wrong guesses

- **That stopping the merges would be enough.** The simulator said so, as it charges the same for every parent. A real old parent misses every cache, and one that is named and not counted back had to be found by walking its chain in the log.
  On 1,000 replicas those walks were 14% of the processor time, and a table of recent operations replaced them (1e0f04a). A network that is behind catches up only if its writes are cheaper than in the calm, not merely bounded.
- **That the benchmark's writers could ignore the real replicas' writes.** A replica then counted as covered the heads that its writers still named, and the first run with the rule had as many merges as without.
  They now name those writes, and live behind replicas that make none (8765749).
- **That each replica could take a run of consecutive operations,** which is cheaper to name. Two replicas then seldom shared a head, so neither could show the other's writes (09f2627).
- **That only the rates needed scaling in the simulator.** Every replica took its uplink for a phone's, and nothing recovered, with or without the rule.
