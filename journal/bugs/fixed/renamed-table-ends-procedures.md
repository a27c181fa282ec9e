# renamed-table-ends-procedures: renaming `stops` ended all procedures in silence

**Status:** fixed.

**Found by** an independent check of procedures.

**How it showed.** No call was answered, and no device had an alert.

**Cause.** A catalog that lacked one of the six tables was taken for one with no procedures.

**Fix.** The judge refuses the change. A stored schema that has it raises `halted_group` on every device. Once the table has its name back, the calls from meanwhile are decided too. See [the rule](../../one-judge-and-one-gate.md).

**Test.** `TestEveryWayOfChangingASchemaMeetsTheJudge` and `TestAFolderWithProceduresOpensWholeAndSaysWhatToMend`.

**Cost.** None.
