# thousand-groups-slow-on-phones: on phones' lines, two members of over a thousand groups who know none of each other's grants take over 30 s to converge

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [many-groups-slow-on-phones](many-groups-slow-on-phones.md), on real processes. No fix caused it.

**How it showed.** Two members of the same 1,100 groups, enrolled by different coordinators, were linked only to each other at 0.75 Mbit/s. They took 40 s, and P8 promises 30. With 1,000 groups they took 18 s. Nothing is lost.

**Cause.** A count of each second's messages showed three, of which only the first had been known.
- A link kept 1,024 operations of credentials. Beyond that the devices linked again, and showed their grants again.
- Every `Credentials` repeated the one large operation that had made the coordinator's grants. That was three quarters of the bytes, and grew with the square of the groups.
- One device's `Start` queued behind all that device's credentials. Its peer shows none until it has a list, so the two directions took turns.

**Fix.** [Membership in the root](../../membership-in-the-root.md) ended this for new grants. For grants that were made in groups, there are three changes.
- A link keeps credentials for as many groups as a list can cover, within the same 2 MiB.
- With the new feature `RecallsCredentials`, a large operation is shown once on a link, and by a number after that (sync/engine/recall.go).
- A device shows only about one message of grants until it has answered its peer's request for a list.

These are simulated seconds. Each row adds to the one before.

| | 600 groups | 1,100 | 2,000 | 4,000 |
| --- | --- | --- | --- | --- |
| more room | | 57 | 221 | |
| numbers | 11 | 25 | 42 | 52 |
| the `Start` goes first | 11 | 18 | 27 | 52 |

Numbers without more room took 40 s for 1,100 groups, and 112 for 2,000. The time now grows with the bytes that the line has to carry, as for any backlog, and **passes 30 s at a little over 2,000 shared groups.**
Grants in the root take as long: 16 s for 1,100 groups, 28 for 2,000 and 34 for 3,000.

**What failed.** Leaving out an operation that the peer had acknowledged, and waiting for a receipt after each large message, needed no change to the wire. It took 137 s for 1,100 groups, since each message voids the list before anything on it is acknowledged.

**Test.** `TestGrantsWithinOverAThousandGroupsConvergeOnPhonesLines` in internal/testing/sim/manygroups_test.go, which was expected to fail, and those in internal/sync/engine/recall_test.go. The case was not run again on real processes.

**Cost.** A feature on the wire. A link may keep 512 KiB more in each direction, and has four times as many small credentials to look at, for which its peer is now charged. A link to an earlier build repeats the large operations as before.

**An independent try at breaking it.** 1,100 groups under rules 1, on real processes at 0.75 Mbit/s; two members converged in 5 s, and 4 s after three broken links. Rows also passed to and from the released build, whichever side dialled.
