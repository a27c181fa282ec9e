# applied-recount-wipes-returned-addition: revoking a thief took an applied addition out of its count

**Status:** fixed.

**Found by.** An independent try at breaking the fix of [revocation-undoes-applied-edit](revocation-undoes-applied-edit.md), on real processes. That fix had caused it.

**How it showed.** A thief's delete stranded a count of 50 and an addition of 5. Both were applied to the retyped row. After the revocation the row had 50 (P84, P149).
Likewise an applied note beat the same phone's later note, which then left the list.

**Cause.** The recount stayed at its settlement's time, while the addition went back to its own.

**Fix.** An application whose write has returned writes no counter at all, so the counts are as if there had been no thief. A later edit that such an application beats stays listed, until it is settled.

**Test.** `TestAnAppliedRecountWipesNoAdditionThatReturnsWithIt` and `TestAnEditThatReturnsBehindAnEarlierOnesApplicationStaysListed`.

**Cost.** The tables are rebuilt once. A retyped total is added to a returned recount, and is listed as `entered_again`.

**An independent try at breaking it.** 15 orders of recounts, additions, notes, applications and dismissals, with a kill, a fresh replica and a cut that was widened again; the fix held, but an amount that was applied over a recount is lost unlisted, as before (revocation-undoes-applied-count).
