# new-constraint-drops-covered-value: a new constraint lost an applied value that a thief had covered

**Status:** fixed.

**Found by.** An independent try at breaking the first fix of [new-unique-takes-applied-amount](new-unique-takes-applied-amount.md), on real processes. That fix had caused it.

**How it showed.** A thief overwrote an applied note. The founder reworded its `CHECK`, and later revoked the thief. The note was in no row, and in no conflict (P84, P149).

**Cause.** The founder signed a copy of the settlement, without the constrained cell. No later verdict could bear on that copy.

**Fix.** The copy is deleted. The founder refuses while anything of the application shows, and the write is listed again after the change.

**Test.** `TestARewordedCheckLosesNoAppliedValueThatAThiefHasCovered`, under rules 2 and 3.

**Cost.** That refusal.

**An independent try at breaking it.** The first case again; the change is refused.
