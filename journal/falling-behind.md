# What a replica that is behind costs the others

## The problem

The second protocol's first law is that falling behind makes a replica cheaper. At 1,000 replicas it did not hold. The run is `field` on 80 machines of 8 cores, at 2,000
writes a second. A tenth of the machines get a quarter of the processor time that they need from 150 s to 210 s, and the network is cut in two from 245 s to 275 s.

At d1f4570 the healthy replicas hardly noticed the starved ones. But within ten seconds of their **release**, all 950 honest replicas were behind. An operation cost 286 µs in place of 178, and the network never recovered.

## How we found the cause

A second run took profiles of 14 healthy replicas, before the fault and 13 s after the release. In µs an operation:

| | calm | after the release |
| --- | --- | --- |
| finding a parent or an entry by its author and seq | 1 | 34 |
| the id, validation and appending, which go over every parent | 43 | 58 |
| everything | 170 | 226 |

A write names all the heads that its replica shows, about 330. A replica that is 50 s behind names heads that are 50 s old. Those are too far back for distances, so each went by name, and each name was a
walk along a chain in every other replica's log. Old parents also miss the processor's caches in every later pass.

The rule against this was to *show seldom*: a replica that is behind showed only every twice its lag, so that most of its writes named nothing but its last. But what waits to be shown must be bounded in memory.
At 2 KB an operation the window was half full after 6,000, so a replica that was catching up quickly had to show every second or two. The rule thus failed just when the starved replicas were released.

## The options

| | what it does | result |
| --- | --- | --- |
| A larger window | Ten seconds of catching up is 40,000 operations, or 80 MB | Not built. It is too much for a phone |
| Distances of 62K entries, not 32K (d1f4570) | Covers 31 s of lag, for no more memory | In the failed run already. It only moves the edge |
| A table of the latest operations by author and seq (1e0f04a) | Makes a name cheap | Kept, since late lists need it too. It leaves the cache misses and the bytes |
| **Show few heads while behind** (974ccdc) | Shows only the pasts of at most 32 operations | Kept. Showing seldom was removed |

The last avoids the problem. An operation's past holds nearly everything that is a second older than it, so a replica can show almost all that it has with a frontier of 32 heads. Its writes then name 32
parents however often it shows, and it holds back only the last second. The mechanism was there already, to keep [40,000 writers](too-many-heads.md) from naming over 1,000. It is now one rule with two limits.

The last two were measured together, at ce35062, and not apart. One run each, on different machines that were equally slow: a prototype of the protocol had a p99 of 804 and 796 ms on them.

| | d1f4570 | ce35062 |
| --- | --- | --- |
| µs an operation, 10 s after the release | 286 | 182 |
| replicas over 2 s behind, 30 s after the release, of which 100 were starved | 950 | 136 |
| µs an operation, and parents, 20 s after the partition heals | 344 and 117 | 147 and 82 |
| one hash, after the partition heals | not within 70 s | 59 s |

![Replicas' lag at d1f4570](figures/behind-before.svg)

![Replicas' lag at ce35062](figures/behind-after.svg)

## What still misses

The network now recovers, but it meets none of this run's bars on these machines. While calm the median was 750 ms and the p99 was 1.4 to 2.6 s, against 876, which is 1.1 times the prototype's.

- **The machines have no room.** An operation costs 175 µs where the prototype's costs 146. Thirteen replicas then take 4.6 cores, the lab and the machine's network about 1.4, and up to 29% of some machines' time was stolen.
  The replicas on those few machines make the p99. Among 300 replicas, with 123 parents and 135 µs, it was 745 ms at 832eacd.
- **The new rule may have lengthened the calm tail,** which was 1.2 to 1.8 s at d1f4570. A replica that is only a second behind now shows half a second later, and holds some back. More time was stolen in the second run, so this is not proved.
- **The starved replicas do not catch up** while the load lasts, since their machines have only a few percent to spare.

All three come down to [what an operation costs](what-is-left-of-the-cost.md). About 50 µs of it is for parents, so fewer parents in the calm is the first thing to try.

## Later: reading fewer lists

With cheaper operations, the tail still came from the two or three machines whose hosts stole most. A replica there lengthened its steps, but went on paying for every one of its lists.
So one whose processor is short now reads only the best lists, as a phone does, and spaces out its saves before its steps (fe98520).

Its first run was far worse than the one before it, and we took it for a regression. That run had other hosts. These four ran one after another on the same 20 machines, with 280 replicas at peak for a minute each, at 986f9b4:

| | median, ms | p99 | worst replica's p99 | µs an operation |
| --- | --- | --- | --- | --- |
| without fe98520 | 533 | 1,762 | 7,008 | 136 |
| saves spaced out first | 527 | 1,400 | 3,550 | 139 |
| **and fewer lists** | 512 | 772 | 1,457 | 133 |
| and huge pages | 507 | 795 | 3,055 | 134 |

That is one run each, and the worst machine lost 10 to 12% of its time in each. It does not help a machine that loses a quarter. Minutes later one of those machines did, and its replicas fell 20 s behind and stayed there, as did some on another.

## Where it ended

At 753c946, 1,000 replicas held the peak for ten minutes. The p99 was 812 to 915 ms by the minute, and the prototype's was 742 on the same machines. An operation took 170 µs against its 138.
Only 17 replicas ever fell 2 s behind. The run with faults followed on the same machines:

| | ce35062 | 753c946 |
| --- | --- | --- |
| p99 before the faults, ms | 1,400 to 2,600 | 776 |
| the healthy replicas' p99, from the starving until the partition | 4,698 | 5,652 |
| µs an operation, before the release and at worst after it | 175 and 182 | 160 and 223 |
| one hash, after the partition heals | 59 s | 59 s |

So the calm is much better, and the recovery is not. Fewer than five healthy replicas fell behind while the others were starved, but 170 did after the release. The machines were then 13% idle on average, and 3% at the least.
An operation then cost 40% more on average, though it had fewer parents. **The first law therefore still fails for a replica that is catching up.** We did not profile this run. The suspects are serving 10 million old operations from the log,
and the released replicas' writes, whose parents are a minute old. The next step is that profile, and then to serve a backlog only with time that a replica has to spare.

On one machine, `overload` has become worse in this respect. At 5630f64 the released replicas caught up in 25 s. At 7e4cbaa they showed only about 3,600 operations a second, and needed 46, though the healthy ones' p99
had fallen from 2,379 ms to 1,107. We have not found which change traded the one for the other.

After the partition the machines showed 2,300 to 2,600 operations a second, and had 30,000 to make up while 2,000 more came each second. That cannot take less than a minute until an operation is cheaper.

## Wrong guesses

- That 300 replicas would show what 1,000 do. They have a third of the parents, and so a quarter more room.
- That the starving was the fault to survive. It was the recovery that did the harm.
