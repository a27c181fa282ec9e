# When a replica may answer, and how it repairs itself

None of the alternatives here was built. The choices rest on argument, and on the tests in internal/node.

[The floor](the-floor.md) has since replaced the rules here for when a replica may answer. Earlier changes have their own accounts: [a peer that is catching up](bugs/fixed/restored-peer-vouches.md), [a disk that is known to be old](bugs/fixed/old-disk-answers-when-cut-off.md) and
[a member who holds the gate](bugs/fixed/held-gate.md).

## Repair is a restart

Damage can show at the start, in a query, in a step, in a checkpoint or in the background scrub. Mending the tables or the log in place would
have to deal with every snapshot, stream and half-received batch that refers to them. Instead, whoever finds damage stops the node, and the
root package starts another on the same folder and port. Opening a folder has to cope with all of it anyway, so there is one path and the crash
tests cover it. The price is that links and streams break, and calls get `catching_up` meanwhile.

After a cut of the log, five seconds' patience lets reads go back. So at first the replica did not answer until it had caught up with a member,
which with no peer was for ever. But a volunteer with no signal is better served by most of the data than by none, and an old backup gets
that already. Now it waits as any replica does, and says `"synced": false` until it has caught up, or is as long as it was with nothing
salvaged left over. The `salvage` file is the mark, and so lasts through further crashes.

## Waiting for peers

- **All of them, not the first.** A peer that has itself lost its disk is caught up with at once.
- **Peers of the last run count**, by key, though they were never dialled. Otherwise the replica that everyone dials would answer at once from an
  old backup. One that has been gone for ten minutes, while others stayed, is forgotten.
- **Only a member makes it `synced`.** In the first version (8d590d3) any stranger with an empty log did, and could have ended a repair (9b257ab).
- **A trickle** is under 100 operations and 64 KiB in five seconds. Counting only operations gave up on an honest peer with large transactions.
  Counting bytes received would let a liar hold the gate with junk, so it is bytes saved.
- **Relaying is not delivering.** A liar can claim a million operations and pass on the live traffic. Once another peer has been caught up with, a
  peer gets more time only while what it claims shrinks. Counting only operations dated before our start would be tighter, but a replica whose
  clock is far behind would then give up on every honest peer.

A liar could still lower its claim in step with the live traffic. So operations dated after our start and within five seconds of now are
no progress. A wrong clock then misjudges a few seconds of history at most. A member that signs 20 back-dated operations a second of its own
is really delivering, and at first held the gate until it was revoked or dropped. **Nothing in what it sends can tell it from an honest device with a long
backlog and a slow link,** since it could as well have signed them all last week. So any bound gives up on some honest peer, and the question is when that is safe:

- A fixed limit, or a rate that must keep rising, once one member has been caught up with. Ten new phones in a shelter are caught up with each other at
  once, and would answer from a tenth of the data with no liar present.
- Not counting a peer's own operations. A second stolen key defeats it, and a founder's bulk load is all its own.
- **Chosen:** one more minute, once it has caught up with more members than it waits for, *and* has saved an operation that someone wrote after its
  start. Writers have caught up themselves, and their operations descend from all that they hold, so the ten phones go on waiting.

What remains: where nobody writes, or the liar is one of only two peers, it can still hold the gate, and `stale` reads are the way round. And a liar
can supply the new write, so with enough new or lying peers it can end the wait for a slow honest one after that minute.

## Waiting for a group's carrier

This section was written afterwards, from the commits and their tests. [The check from outside](checking-from-outside.md) found both bugs. It is not known what other cures were considered.

- **An emptied device answered with only the root.** A peer from another group has nothing else, so catching up with it says nothing about the device's own group. The replica now also waits for a peer that lists each group that
  it follows (9f33567). It learns its groups from the root, so its five seconds for finding one start once it has the root.
- **A peer counted as done for good once it had been caught up with,** even if that was before its list covered the group, or on an earlier link. Now it is awaited again while it lists a group that is not synced, and has yet to
  bring it (eb43986). One that stalls is still given up on. Readiness and the groups' state are also judged at one position, or the replica could be ready a step before its groups were synced.

## The change stream has no queue

A cursor holds a position and the set of cancelled operations that its reader knows, and compares those with the latest snapshot, so a slow
reader costs no memory. My first replay from `after` sent the net difference between then and now. That is wrong: a reader who had heard of a
cancellation, and resumed from just before it, never heard that it had been withdrawn. A replay now covers the verdicts before every barrier since.

## A full disk

A replica that is restarted on a full disk comes up and serves reads, even where overwriting and truncating are refused, as on a copy-on-write
file system. At first it did not, as opening the log writes its last batch again, and the test was loosened to allow writes in place. The test
was right and the log was wrong: see [review.md](review.md).
