# replay-passes-skipped-past: a stolen decider gave a task twice by leaving a turn out of its past

**Status:** fixed.

**Found by** an independent check of procedures.

**How it showed.** The witness signed, and the replay found nothing.

**Cause.** The audit went by the order of the log.

**Fix.** Each block must have the last in its past. The gate now refuses the SQL of the first reproduction, so the test signs the same rows as a thief's own program would. See [the rule](../../a-call-is-its-insert.md).

**Test.** `TestADecisionThatLeavesATurnOutOfItsPastIsNotWitnessed`.

**Cost.** One test of ancestry for each block.
