# altered-decided-table-unguarded: `ALTER TABLE` and the printed schema skipped the rules for decided tables

**Status:** fixed.

**Found by** an independent check of procedures.

**How it showed.** A lead's `UPDATE` of an added column was saved, and halted the group. A `COUNTER` or a policy for `DELETE` could be added.

**Cause.** Only a text with `DECIDED BY` was checked, and the guarding triggers listed the columns of their day.

**Fix.** `decided.CheckChange` judges the result of every change, and the gate in `Replica.stamp` goes by the present layout. See [the rule](../../one-judge-and-one-gate.md).

**Test.** `TestAColumnThatSQLAddsIsDecided` and `TestEveryWayOfChangingASchemaMeetsTheJudge`.

**Cost.** Such a write is refused at its commit, and not at its statement.
