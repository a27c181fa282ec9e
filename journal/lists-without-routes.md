# Lists without routes

## The problem

The first protocol collapsed in one of two runs on 1,000 replicas at 2,000 writes a second. It held for 45 s, and then stayed down for as long as the load lasted.
A replica that fell behind became dearer, for itself and for its peers. Each link also kept a route for each of 40,000 authors, and one liar could flood those: a phone's
slowest write then took 106 s where it had taken 0.4 ([simulator.md](simulator.md)). And the code was one type with 230 methods and 165 constants.

This entry was written after the protocol was built, from its commits and from later measurements. The options were compared on a prototype, which is not in this repository.

## What was chosen

Each replica lists what it has admitted, in that order, on every link, at about six bytes an entry (6f4f3d2, e769aa6). An author pushes its write to every peer. A relay pushes the
few operations that have come the fewest hops. All else is pulled from the link that answers soonest, and asked of another if that one is late. A list runs only as far as
its reader gives credit, so a replica that is behind is told less. Nothing is kept for each author on a link. The first protocol was removed in 52cb618.

| on the prototype, 1,000 replicas at peak | result |
| --- | --- |
| push one operation in 32, pull the rest | p99 846 ms and 438 bytes an operation, on busy machines. Chosen |
| push one in 4 | in a model, 396 ms for 922 bytes, where the first row gave 643 ms |
| trees, datagrams, parity, steps of 10 ms | gained little, or lost |
| name parents, in place of giving distances in the list | 1,367 bytes an operation |
| a live mode and a bulk mode | not built: on paper, one liar could silence a replica by claiming a backlog |

QUIC went at the same time (6fe773e). Links are TCP. Where a socket's queue cannot be seen, receipts show it, and BBR is used where it exists but nothing depends on it.

## Upload slots

A phone with a megabyte and twenty peers must send about one copy, and not twenty ([taking-turns.md](taking-turns.md) has the first protocol's answer). Backlog now goes only to readers
that hold a slot, and a full uplink has one (ffcd046). A reader keeps it while other peers list what only it was sent. `bench backlog` took 10.6 s at 193cbd9, before that was rebased, against a bar of 20.

Two refinements were removed again, because switching them off failed no test. These are the simulated seconds until twenty peers have 5,000 operations:

| | alone | written with the links up | past four leeches | past four that give no receipts |
| --- | --- | --- | --- | --- |
| with both | 16.2 | 12.2 | 19.8 | 24.0 |
| a reader that passes nothing on does not go last | 16.2 | 12.2 | 19.8 | 24.0 |
| a scarce uplink lists as far ahead as any | 17.3 | 11.1 | 20.6 | 25.1 |

**A quarter of a phone's speed missed, until 6ff3075.** One copy then takes 44 s, and twenty peers had it after about 90, where 68 was hoped for. Each new holder of the slot was sent up to 20 KB of entries, which was half its turn,
and entries came to nearly as many bytes as the operations. The two refinements above gave 86 s. A third, which doubled the turns on so slow an uplink, gave 89, and went too.

### Later: one slot, and what it leaves spare

This section was written afterwards, from 6ff3075 and its tests. That commit made these changes at once, so what each is worth is not known, nor is what else was tried.

- **There is one slot.** Their number used to be found as TCP finds its window. Now the holder is sent all that its own window allows, and the others get what is spare of the uplink's window, whose headroom is found as in LEDBAT.
  That fills the gaps between turns, and serves slow readers together.
- **A turn is a second and 64 KiB,** where it was 2 s, since a slow uplink needs longer to show that a reader passes things on. One that does gets up to twelve turns, and keeps the slot for as long as it feeds all who wait.
- **In a backlog a reader hedges later,** by 250 ms, since a pause of one round trip is then usual. On a narrow line it is 3 s, since a second copy would only queue behind the first. It asks first for the last of what a slow link owes, as in work stealing.

| simulated seconds | limit | before (32a03c8) | after |
| --- | --- | --- | --- |
| a phone's backlog past four readers that are slow and relaying | 15 | 21.3 | 13.0 |
| an uplink that turns fast | 4 | 9.6 | 3.7 |
| a phone takes 30,000 operations from twelve peers | 30 | 35.0 | 28.9 |
| a quarter of a phone's speed | 68 | 91.8 | 55.3 |

In the third case the phone now asks for each operation once, where it made 35,767 pulls.

## 40,000 replicas

`tidewatch-lab sim latency --nodes 40000 --writers 64 --rate 10 --warmup 1s` runs the production code, with 5% liars, on field links. It took 37 minutes of one core, at about 193cbd9.

| replicas | median | p99 | missing |
| --- | --- | --- | --- |
| 500 | 549 ms | 758 ms | 0 |
| 2,000 | 660 ms | 864 ms | 0 |
| 40,000 | 939 ms | 1,144 ms | 0 |

At 7e4cbaa the 40,000 had a median of 983 ms and a p99 of 1,259, and a replica's sync held 198 KB. On real machines, 10,000 replicas at 200 writes a second had 651 and 2,356 ms (753c946).
Those ran 77 to a machine, at 259 µs an operation, and the busiest machines were 4 to 11% idle.

In the first run, one replica's sync held 168 KB of the 432 KB that the replica took. At so low a rate each hop waits up to 200 ms to gather entries. The run does not show what 40,000 *keys* cost: 64 replicas
write, and the rest share 64 keys, since 40,000 copies of 40,000 grants fit in no machine. `bench crowd` measures that.

## What ten thousand seeds found

The hundred seeds of the test suite passed throughout. Larger searches, and the checker, found these:

| symptom | cause | mended in |
| --- | --- | --- |
| a false acknowledgement, seed 1096 | A leftover came back during a save. It counted as history before it was among the heads that end a list. The first cure counted the event twice, and left the same gap open during a slow save | d176059 |
| a crash, 1 seed in 1,000 | A joiner was asked what a revoked key may read before its first save had ended | 832eacd |
| an operation never came | To save time, only a link's latest 64 pulls were looked at to decide whether it was worth hedging against | 3a4e37e |
| a backlog at 20 operations a second | A relay spoilt one record in eight, and still answered soonest. The honest link's memory was full of records that waited for those | 3a4e37e |
| an operation never came | A stranger's copy was refused in a way that settled every link's entry | 3a4e37e |
| a save failed, about 3 seeds in 1,000 | A child was admitted after its parent's name had come to mean another branch | ee922f4 |

Three of the six break the rule that a peer's claims affect only its own link, each through the one table that the links share. Six more seeds were the simulator's fault (81a2bdf): five asked a phone for 1.85 MB
of grants in less time than its line allows, and one held an acknowledgement on a dead link against the link that replaced it.

An independent check found three more by reading, and by porting the first protocol's tests. A `Credit` that crossed a `Start` could get an honest sender blamed. A reader that connected again went to the front
of the line for a slot. And a member that earned memory and then stalled kept 10 MB for as long as its link lasted; such a link is now closed (8ddda70).

**Three of the first protocol's tests missed their limits**, until 6ff3075. They are [in the suite again](replaced-tests.md).

| | simulated time | the old limit | what was tried |
| --- | --- | --- | --- |
| a phone's backlog past four readers that are mute, or slow and relaying | 20 and 21 s | 15 s | turns half as long: 25 and 21 s |
| an uplink that turns fast | 9.6 s | 4 s | adding slots sooner: no change |
| a phone takes 30,000 operations from twelve peers | 34.5 s | 30 s | never hedging against a link that is only slow: 30.4 s. The phone does not notice that its own downlink is the queue |

About one seed in 200 of `sim chaos --phones` also fails, for spending 34 to 47 s on anything but first copies of heavy operations, where 30 are allowed (4000091 and 4000332 at e1149f2).

At da8618e, `sim chaos --mixed` ran 10,080 fresh seeds from 4000000, of which **16 failed**, and ran again those from 2000000, of which 7 did. None showed a wrong answer. Twenty broke that rule for phones, with up to 104 s.
Two more, on phones' lines, had not converged in 30 s: 2004618 takes 42 s, and 4003001 passes at a later commit without anything having been mended for it. The last was a fault in the simulator, which
looked at a replica that had died just after the healing (2003627, mended in c3aeb79).

The checker found one more bug. A peer named the last of a restored device's writes by its seq alone. A device that had since written offline took its own new operation for that one, and so
believed that it held all of its chain (523a334).

The last two searches were recorded afterwards. At 7e4cbaa, **3 of 10,080** seeds from 6000000 failed. Two were slow on phones' links, and spent 33 and 37 s beyond first copies. Seed 6008191 stalled for good.
One list named the same operation under two entries. A copy waited at the later entry for the list's head, and the head was not pulled, since the link had a copy. That copy is now dropped, and the head is pulled (753c946).

At 753c946, **1 of 10,080** fresh seeds from 7000000 failed: 7002521 spent 30.3 s beyond first copies on phones' links, where 30 are allowed.

A review of that last fix found that it let a liar grow a list of entries without bound, by sending such a copy again and again. 03709bc notes each entry once, and charges for the copies.

At 03709bc, **6 of 10,000** fresh seeds from 8000000 failed, all by being slow with chains of large operations. Five on phones' links spent 31 to 72 s beyond first copies: 8001021, 8001602, 8002243, 8003402 and 8008801.
8004217 took 30.2 s on a 10 Mbit/s uplink. None gave a wrong answer or stalled. They are not mended. We would look first at hedged pulls of large operations, which cost a phone's uplink seconds each.

## Tests that could not fail

`go test ./internal/sync -switch-off` switches off each of 54 mechanisms, and wants a named test to fail. Three tests of attacks proved empty. The liar who pulls for ever gave no receipts, so it was sent 1,875 records
against a limit of a million. The flood of unwanted operations was shorter than its limit. And the copy whose parent never comes was hedged against for another reason.
