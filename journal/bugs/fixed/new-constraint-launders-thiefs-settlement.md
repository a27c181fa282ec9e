# new-constraint-launders-thiefs-settlement: a new constraint made a thief's settlement the founder's

**Status:** fixed.

**Found by.** An independent try at breaking the first fix of [new-unique-takes-applied-amount](new-unique-takes-applied-amount.md), on real processes. That fix had caused it.

**How it showed.** A thief applied a stranded 5 to the wrong row. The founder reworded a `CHECK`, and later revoked the thief. The 5 stayed, and was not listed (P83, P84).

**Cause.** The founder signed a copy of the settlement, without the constrained cell. No later verdict could bear on that copy.

**Fix.** The copy is deleted. The founder refuses while anything of the application shows, and the write is listed again after the change.

**Test.** `TestANewUniqueKeepsNoThiefsSettlement`, under rules 2 and 3.

**Cost.** That refusal.

**An independent try at breaking it.** The first case again, and the steps that the refusal names, under rules 2 and 3; the change is refused, and those steps keep the row.
