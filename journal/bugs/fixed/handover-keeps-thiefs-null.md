# handover-keeps-thiefs-null: a handover kept the NULL that a thief's delete of a parent had caused

**Status:** fixed, as a conflict that a person settles.

**Found by.** An independent try at breaking the fix of [handover-rewrites-whole-cell](handover-rewrites-whole-cell.md), on real processes.

**How it showed.** A thief deleted a shelter, and its phone was replaced. A tighter cut brought the shelter back. The shift that had pointed at it stayed without one, and no conflict was listed.

**Cause.** The handover wrote the NULL that the reference only read. That differed from the stored value, and so passed for its writer's own choice.

**Fix.** Such a NULL counts as copied if the reference was broken for the handover's writer, and is whole by the present verdicts on the same past.

**Test.** `TestANullThatAHandoverOnlyReadIsListedOnceTheParentIsBack`, in internal/testing/acceptance/members.

**Cost.** To list conflicts reads the old parent of each handed-over row that has a NULL in such a reference. If the delete comes back after a rewritten cell has been corrected, the cell is listed again, though it reads NULL already.
