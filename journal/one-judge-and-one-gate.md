# One judge for schemas, and one gate for edits

**The problem.** Twelve bugs at b0b9117f had one shape. Some other feature reached a decided row: a settlement, an `ALTER TABLE`, a printed schema, a merge of two founders' changes, or a write under an older schema.
The guards were triggers, which bind only ordinary SQL, and a check of the text that had `DECIDED BY`.

**The rule.** `decided.Judge` lists the faults of a catalog. A founder's device refuses a change that adds one, and no pair works while the merged catalog has one.
`Replica.stamp`, which every local edit passes, refuses an edit of a decided column or of the six tables, unless the service makes it in that group. Anyone may add a call with no handle among its arguments.
The audit covers what peers write, and goes by the present layout.

| question | options | chosen, and why |
| --- | --- | --- |
| Where the guard is | Spell the triggers again at each change, or check the edits | The edits. A settlement runs no trigger, and a merge can double or stale one. The triggers stay beside the gate: see below |
| Making an existing table decided | Refuse it, or audit the writes under the old schema | Audit. "In the past of the migration" cannot be asked, since the migration is in the root and the write in a group. "In the past of the first decision that took the table for decided" can, and does not depend on the order of arrival |
| Ending the halt after such a write | Only a revocation, or also a forced term | Both. A founder cannot be revoked, and an honest lead should not have to be. The replay goes on naming the write |
| Two spellings of a procedure | Halt, tag each spelling, or fire only one | Fire the one that has the plain name, and raise `failing_text`. A tag cannot tell two migrations to the same file apart, unless it is random, and then no schema would migrate to itself |
| Erasable columns in a decided table | Refuse the column, or the argument | The argument. An open column is written by its owner, and is sound. A stored schema then need not drop a column, and its values, to go on |
| A `CHECK` that is reworded | Allow a looser one | None. Whether one expression implies another cannot be worked out in general |

**Wrong guesses.** The triggers were deleted at first. But b0b9117f still syncs with this build and has no gate, so [one migration unguarded such devices](bugs/fixed/migration-unguards-older-build.md).

The first audit skipped every operation whose own catalog had no layout. A stored database in which `stops` had been renamed showed the mistake: once the name was back, a call from meanwhile was never decided. Calls are now known by their table's id.

**What is left.** One founder may add a `UNIQUE` to an empty table while another, apart, makes the table decided. The merged catalog does not say which came first, so the judge passes it.
