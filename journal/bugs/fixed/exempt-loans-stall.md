# exempt-loans-stall: a valid operation with more than 256 exempt branches behind it never crossed a lone link

**Status:** fixed.

**How it showed.** A lead revoked 320 grants, which a stolen key had made on as many branches. The only peer of a replica that held this stopped for good after 258
of them. So it did with cuts within cuts, and with branches that withdrawn revocations mark.

**Cause.** The fix of [branch-flood](branch-flood.md) gave each member a fixed quota of loans that may be exempt from the parent rule. Validity sets no such limit.

**Fix.** A member's link is not held to the quota where a key that can grant has signed for the exemption: the ancestor is itself a grant or a revocation, or is in the cut of a
well-signed revocation by such a key, or fits a mark of a barrier that is held. A volunteer or an observer can forge none of these.
Any other quota of a member's that stays full for two minutes is raised by as much again, then after four minutes, and so on, so none refuses for ever.
One case was left to that slow way, and has been fixed since: [late-marks](late-marks.md).
A cancelled parent that uses the founders' grant beside another now counts as exempt too, as the parent rule says. That was found by reading, and has no test.

**Test.** `TestARevocationOfGrantsOnManyBranchesArrives`, `TestCutsWithinCutsArrive` and `TestBranchesThatWithdrawnRevocationsMarkArrive` in internal/testing/liar/exempt_test.go.
They fail without the fix with "after 30 s the reader holds 264 operations of 327" and the like. `TestAForgedCutExcusesNothing` holds the other side, and
`TestAFullQuotaIsRaisedEverMoreSlowly` in internal/sync/engine/ancestors_test.go holds the waits.

**Cost.** A member who lies gets ten times its quota in a day, and nineteen times in a year. With a stolen key that can grant, even a revoked one, it can have branches stored without a bound
behind an operation that is never judged. It could do that before as well, in the past of a single loan: see [grant-ladder](grant-ladder.md).
That is open, as [liars-quota-grows](../liars-quota-grows.md).
`bench equivocate --colluders 2` on six replicas stores 25 branches, as before.

**Attempts to break it.** An independent check only read it, and ran no new attack. An operation of grants or a revocation cannot be empty, so a
key that is above no role cannot make a valid one, and a mark has an id, so it excuses one operation. Nothing was found beyond the cost above.
