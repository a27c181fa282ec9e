# second-settlement-counts-twice: a second settlement moved a delivery behind the recount that included it

**Status:** fixed by [the standard raise](../../standard-raise.md), since no build writes under the earlier rules any more. What a release has already signed [keeps its meaning](../../../docs/upgrading.md), and the expected failure is gone. Until then the bug was open under rules 2, and fixed under rules 3.

**Found by.** An independent check of settlements, on real processes.

**How it showed.** A coordinator applied a stranded 5, and someone counted the shelf and corrected its note. An offline device applied the same write. The row showed 10, and the old note (P149, P65).

**Cause.** Only the deepest settlement's application counted, at that settlement's own time.

**Fix.** Under rules 3, of the concurrent applications to the row that the last settlement names, the earliest counts. One that the last has seen does not compete, since that is how a write is applied again after its new row has gone.

**Test.** `TestASecondSettlementMovesNoWriteBehindThoseThatHadSeenIt`.

**Cost.** A new rule of the fold.

**What is still open.** Rules 2 are frozen: `TestBugUnderRulesTwoASecondSettlementCountsTwice`. The second device has not heard of the first, so it could only refuse every settlement.
Both could give the application the original's time, but that is usually before the new row's insert, where it does not count.

**Nothing is left to try.** The only other place on which both devices would agree is just behind that insert. A recount or an edit from before either settlement would then beat the application, so a settlement would silently do nothing (P65).
A refusal needs something that tells the second device from the first, and each has the same tables: one listed conflict, and no settlement.

**An independent try at breaking it.** Over 2,000 random applications and dismissals on devices that were apart; replicas agreed on rows, and the new builds on conflicts. Two older bugs showed (delete-revives-lapsed-application, tightening-hides-settled-row).
