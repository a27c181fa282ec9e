# withdrawal-loses-applied-write: after a withdrawal, an applied write whose row had been removed was in no row and no conflict

**Status:** fixed

**Found by** an independent check of conflicts, on real processes.

**How it showed.** A wrong revocation hid an applied +300, its row was deleted, and the revocation was withdrawn. Nothing listed the 300.

**Cause.** In the view before a removal every application counts, so the remover was taken to have seen the amount in its row.

**Fix.** A removal settles an applied write only if the remover took the write for live or barred, had it applied to that key, and did not have it back in its own row. Only the list changes, so the rules number stays.

**Test.** `TestAnAppliedWriteIsListedAgainUnlessItsRemoverShowedIt`. The second implementation has the same rule, and the searches of crowded histories compare the two.

**Cost.** None. A write that was lost in this way is listed after the upgrade.

The case that first showed the bug recounted with a plain value, which is now refused. With `recount()` in its place, that case gives the right result.
