# leftover-barred-after-widening: a change of a policy that had never allowed a cancelled write helped to bar it

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [seen-leftover-barred-jointly](seen-leftover-barred-jointly.md), on real processes.

**How it showed.** One founder folded two policies into one. Another, who held a cancelled write, tightened the one that had not allowed it. The revocation was withdrawn, and the write stayed cancelled, against P87.

**Cause.** A change listed a leftover only if it took away a policy that allowed it. But a concurrent change can widen any policy of the table, and a write must then satisfy both wordings.

**Fix.** It lists a leftover if any policy that it replaces or drops on that table then does not allow it (`Version.TakesAway`). A restatement counts too.

**Test.** `TestAPolicySparesTheLeftoversThatItsConcurrentWideningWouldAllow` in internal/core/ledger/policy_test.go fails without the fix.

**Cost.** A policy change reads every leftover that is not spared or barred already, and lists more of them, at 32 bytes each.

**Attempts to break it.** An independent check tried 18 pairs of concurrent changes that narrow, widen, restate or drop two policies, on real processes. The withdrawal brought the write back on both founders each time.
