# lifted-clock-lasts: a row that an honest device wrote after a thief's fast clock kept that time after the revocation

**Status:** fixed, but for the extremes in [many-keys-clock-lasts](many-keys-clock-lasts.md).

**How it showed.** A thief wrote a row at the greatest time, and an honest device wrote it before the revocation. From then on every write to that row had the greatest time,
so concurrent ones were ordered by depth, and a recount erased a later addition from a phone that was offline.

**Cause.** The honest write was lifted to the thief's time in order to beat it, and signed that time. No order that is fixed when writes are signed can be right both before the revocation and after it.

**Fix.** A change may have *anchors*. Each names another write to the row, and lifts the change only while that write is live. A writer anchors on every write that is ahead of its clock, and takes over their anchors,
so it follows all that it has seen under any verdicts. When a write that an anchor may name is applied or cancelled, the fold chooses the row's winners again. The fold only evaluates anchors, so a writer's mistake cannot split replicas.

- A thief cannot drown the anchors in writes. One anchor can stand for an author's later writes too, since a cut that keeps those keeps the first.
- A thief who is alone cannot hang its time on an honest write. A writer takes over only such anchors as an honest writer could make, and anchors any other time on the write that claimed it.
- An anchor names an id and not a parent, so it can name a leftover. It must be on a write to the same row, so the fold needs no index of what to revisit.

Two designs were only reasoned about. To work out from the graph what a write had seen is exact, but a liar chooses how long that takes. To take every shallower write as seen puts an offline phone's write back under the recount.

**Test.** `TestAThiefsClockDoesNotOutlastItThroughAnHonestWrite`, which has the first reproduction's case, and `TestARevocationPutsHonestWritesBackInTheOrderOfTheirClocks`, in clocks_test.go. Without the fix they fail with `got [[40]], want [[100]]` and the like.
`TestAWriteBeatsTheFastWritesThatACutKeeps` holds the anchors that stand for several writes. `TestAnHonestWriteFollowsAllThatItHasSeenUnderAnyVerdicts` in internal/core/merge searches with two thieves who craft anchors and are cut anywhere. It found two faults in the first form of the writer, and passed 1,500 seeds. The searches against a replay and against the slow model now craft anchors.

**Cost.** The format of a change. A write to a row that a fast clock has written has an anchor of about 50 bytes for each such write, up to 128 while they are live and 16 once they are cancelled, until real time gets there.
Making such a write, and folding it, reads the row's history back to the fast write. After a volunteer had spent its allowance on fast writes or anchors in one row, an honest write to it took up to 70 ms on a loaded machine, and about 20 ms after as many ordinary writes. A live write that is at most a second ahead is still followed for good, so that honest clocks cost nothing, and a thief can leave that second behind.

**Attempts to break it.** An independent check ran crafted anchors in the search under [live-thief-parts-retypers](live-thief-parts-retypers.md), also in speculations and past views, and found no split.
Together with causes, anchors gave [thiefs-clock-fakes-cause](thiefs-clock-fakes-cause.md). The writer's choice of anchors was only read, and groups were not tried.
