# settle-skips-decided-guard: `settle apply` wrote a decided row past its guard

**Status:** fixed.

**Found by** an independent check of procedures.

**How it showed.** 190 were taken of 100 delivered, or the group halted.

**Cause.** The guard was a trigger, and a settlement runs none.

**Fix.** A settlement meets the gate in `Replica.stamp`, as every edit does. See [the rule](../../one-judge-and-one-gate.md).

**Test.** `TestNoSettlementAppliesABarredDecision`. The case that first showed the bug waited for a barred decision to be made again, which [now takes a forced handover](../../unheard-terms.md). The test forces one.

**Cost.** A conflict in a decided column can only be dismissed.
