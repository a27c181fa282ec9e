# foreign-key-crosses-deciders: a foreign key to another group's decided row got a task confirmed twice

**Status:** fixed.

**Found by** an independent check of procedures.

**How it showed.** With `IN (org)`, one group's decider deleted a parent, and the cascade removed another group's decided row.

**Cause.** The check asked only whether the parent's table was decided.

**Fix.** The judge requires the column of groups in the foreign key. See [the rule](../../one-judge-and-one-gate.md).

**Test.** `TestSlipsAreRefusedAtTheirPlace`.

**Cost.** Such a schema is refused.
