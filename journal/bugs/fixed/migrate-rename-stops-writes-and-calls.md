# migrate-rename-stops-writes-and-calls: `migrate` took a `RENAME` that broke a trigger or a procedure

**Status:** fixed.

**Found by** an independent check of procedures.

**How it showed.** Writes failed and calls stayed pending on every device. The alert advised `appoint`, which mended nothing.

**Cause.** A text that no longer compiled was let through.

**Fix.** A migration is refused if a view or a trigger compiles before it, and not after. Plain SQL is refused so only for procedures, since SQLite allows the rest. `halted_group` advises `appoint` only where that helps. See [the rule](../../one-judge-and-one-gate.md).

**Test.** `TestAMigrationLeavesNoViewOrTriggerBroken`.

**Cost.** A migration must drop what it breaks.
