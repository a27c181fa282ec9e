# hidden-decided-row-given-twice: a merge hid a decided row, and the bed was given again

**Status:** fixed.

**Found by** an independent check of procedures.

**How it showed.** Two volunteers gave an open `UNIQUE` column one value while apart, or a founder tightened a `CHECK` without having seen a decision.

**Cause.** Nothing kept a decided row from being hidden.

**Fix.** The judge refuses an open column in a `UNIQUE` or a foreign key, a reworded `CHECK`, and a new `UNIQUE` on old columns. So the first reproduction can no longer found its database. A stored schema with such a fault halts, and each device says what to drop. See [the rule](../../one-judge-and-one-gate.md).

**Test.** `TestSlipsAreRefusedAtTheirPlace`, `TestEveryWayOfChangingASchemaMeetsTheJudge` and `TestAFolderWithProceduresOpensWholeAndSaysWhatToMend`.

**Cost.** A decided table's `CHECK` cannot even be loosened, but it can be dropped.
