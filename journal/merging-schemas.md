# Merging schemas under rules 2: check again, and mend nothing

## Views and triggers

**The problem.** A view or a trigger is a text, and a concurrent change can give its names other meanings. Rules 1 respell the text, and have SQLite compare programs to find out whether that went well.
That is about 2,400 lines, and each fix added a case. Two bugs were open: [one text shifted values](bugs/fixed/offset-stars-shift-values.md), and [one failed for no reason](bugs/fixed/second-migration-fails-text.md).

**The rule now.** A text's *basis* is a hash of its words, in which each stands for the ids of all that it can name. Each version records the bases that its author saw, and marks the texts that were failing in its past. A text works if its present
basis has been recorded, and it has no mark. That is 160 lines in `schema/basis.go`, with no parser and no call of SQLite. A text that fails raises an alert, which it did not before.

| option | outcome |
| --- | --- |
| Compare the place of each `*`, and find the cause of the second bug | Not built. It would be two more cases in the mechanism that had the bugs |
| Fail a text if any concurrent version touches a table that it names | Not built. Two founders who each add a column would stop every trigger on that table, and with it all writes |
| **The basis, with only the columns that the texts name, or all if they may go by position** | Chosen. It also mends the second bug, since the table that keeps the name is as its own author left it |
| Apply the new rule to old versions too, and delete the respelling | Rejected. A text that rules 1 have respelt works in stored databases, and would fail. Keeping the respelling without its trials would let the texts that fail now run with another meaning |

**What was not gained.** No line of the respelling could be deleted. It is frozen, and runs only for versions that were written under rules 1. Their catalog's verdicts stand after a raise, and its bases count as seen.
A migration's `RENAME` is still checked by SQLite's programs under both rules, on the founder's device alone. The respelling can go once a release no longer opens databases with concurrent versions under rules 1.

**What it costs.** More texts fail than under rules 1. A `SELECT *` view fails if two founders each add a column to its table, and so does a trigger whose new column has lost its name to another founder's.

**Evidence.** The random histories of three founders, which compare every answer with plain SQLite, now run under rules 1, under rules 2, and with a raise in mid-history that the others hear of late.
All three passed on 700 seeds. The scripted merges that run in both orders do so under rules 2 as well, where each must give the answer of rules 1 or fail clearly.

**Wrong guesses.** The first basis hashed the names themselves. Two founders who each renamed another column then stopped every trigger that used both, though SQLite had rewritten it rightly for each.
A story of the independent check found that, and hashing ids in the place of names mends it.
A text at first had no mark, and so worked again once a later change undid the cause. That gave no wrong answer, but 4 of 1,800 random histories found it, and "until it is created again" is the simpler promise.
The first build also refused to record a basis wherever the old code suspected that a migration's `RENAME` had missed a name. That refused a sound migration on one device, in which
the name only seemed to be the column's. Only the test of `UPDATE OF` was kept, since SQLite does not check those names.

## UNIQUE and policies

**The problem.** A `UNIQUE` must hold each key column that a policy reads. Each version was checked only in its own past, so [two concurrent versions could break that](bugs/fixed/concurrent-unique-hides-reserved-row.md).

| option | outcome |
| --- | --- |
| Check the merged schema as it stands | Rejected. The `UNIQUE` would return when the policy was dropped, and hide every row that had been written without a claim meanwhile |
| Drop the policy instead | Rejected. That would cancel members' writes, or leave the table to the founders |
| Add the missing column to the `UNIQUE` | Rejected. Claims are made under each operation's own schema, and would not match |
| **Drop the `UNIQUE` if any concurrent definition of a policy reads a key column that it lacks** | Chosen. More versions can never undo it |

The check runs after each version and not once at the end, so that a later version finds the index's name free, as its author did. It is skipped while the versions form a chain.
At first a raise applied it to a clash from under rules 1, and so showed hidden rows, after a preview that named no effect. That broke the promise that a raise changes no row.
To exempt old clashes would have kept the promise, and left the hole open for good in just the databases that have it. So the writer refuses such a raise, and the founder drops the `UNIQUE` first, knowingly.
A clash that the raise has not seen is dropped by the merge, like any other.
