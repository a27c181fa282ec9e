# old-schema-write-frees-decided-row: a write from before a table was decided wiped a confirmed booking

**Status:** fixed.

**Found by** an independent check of procedures.

**How it showed.** A lead that was offline during the migration went on writing the table, and the bed was given again.

**Cause.** The audit judged each operation by its own catalog.

**Fix.** The audit goes by the present layout. Such a write halts the group unless the first decision under the new schema had seen it. A revocation or a forced appointment ends the halt. A table can still become decided. See [the rule](../../one-judge-and-one-gate.md).

**Test.** `TestAWriteUnderTheSchemaFromBeforeATableWasDecided`. The case that first showed the bug had the founder make a first appointment while the lead was away, which [now takes a flag](../../unheard-terms.md). In the test the lead makes it.

**Cost.** The pair and the appointer read the log again after a change of the layout.
