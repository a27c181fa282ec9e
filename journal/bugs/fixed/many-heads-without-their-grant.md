# many-heads-without-their-grant: a new volunteer's 600 writes took minutes to arrive if the list left their grant out

**Status:** fixed.

**How it showed.** As in [head-without-its-grant](head-without-its-grant.md), a coordinator's device was restored from a backup, and enrolled a volunteer. The
volunteer wrote 600 times. Between two honest replicas with a round trip of 100 ms, those took up to 171 s to arrive, where one write takes 3 to 14 s.

**Cause.** A trace showed one `PullFull` in each round trip. Every write names its grant by the coordinator's chain and a seq, and to the reader that name meant one of the coordinator's lost writes.
So each record failed, and could do so only once the full form of its prev had come. A checksum would have shown the mistake, but it is compared only when its whole batch is settled.

**Fix.** Once three records of a link have failed in turn, each after waiting for a parent, all of that link's records that wait for a parent are fetched in full form together.
That serves any name that means two operations, and not only a grant's.

**Test.** `TestManyWritesWhoseGrantWasLeftOutCostNoRoundTripEach` in internal/testing/sim/opening_test.go has the reproduction and nine variants, which now take 2 to 8 s.
It fails without the fix with "the reader waited 2m22s for the writes".

**Cost.** Some records that would have been good are fetched again in full form.

**Attempts to break it.** An independent check ran up to 5,000 writes by 1 to 100 volunteers, in one chain and side by side, on lossy paths and on phones' lines.
One of those cases took 109 s: see [unknown-grants-in-turn](unknown-grants-in-turn.md).
