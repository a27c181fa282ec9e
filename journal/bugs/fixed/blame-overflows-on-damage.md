# blame-overflows-on-damage: a bad bit in a cancelled operation overflowed the stack

**Status:** fixed.

**How it showed.** Typing in a cancelled row again, or `explain`, asked why a decayed operation was cancelled, and the process died.

**Cause.** A failed read gives a zero record. The ledger filled in the usual grant of chain 0 for it, which is grant 0, made by position 0, whose grant was again 0.

**Fix.** A record or an entry that could not be read uses no grant. The search ends there, and its caller sees the log's error.

**Test.** `TestDamageToACancelledOperationIsRepaired` in repair_test.go. It overflows the stack without the fix. The first reproduction now passes.

**Cost.** None known.

**Attempts to break it.** An independent check ran the 60 cases of [fold-panics-on-damage](fold-panics-on-damage.md). They pass, and with the fix undone one overflows the stack. But the test had ceased to fail without the fix, since typing in the row no longer reaches the overflow. It now also begins with `explain`, which does.
