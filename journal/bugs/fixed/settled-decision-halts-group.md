# settled-decision-halts-group: a founder who applied a conflict in `decisions` halted the group for good

**Status:** fixed.

**Found by** an independent check of procedures.

**How it showed.** Every later call stayed pending, and no `appoint` could mend that.

**Cause.** Nothing stopped an honest insert there, and the audit took a founder's row for an intruder's decision.

**Fix.** The gate refuses the write. The audit takes no founder's row for a decision, which also mends a stored database. See [the rule](../../one-judge-and-one-gate.md).

**Test.** `TestNoSettlementAppliesABarredDecision` and `TestAFoundersRowIsNoDecision`. The case that first showed the bug waited for a barred decision to be made again, which [now takes a forced handover](../../unheard-terms.md). The test forces one.

**Cost.** None.
