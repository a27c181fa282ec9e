# row-copy-drop-allowed: a table can be dropped by the transaction that has copied it row by row with a trigger

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [copy-by-trigger-drop-allowed](copy-by-trigger-drop-allowed.md), on real processes. That fix records it as a cost, and did not cause it: an earlier build does the same.

**How it showed.** A transaction creates `jobs`, with other column names than `tasks`, and a trigger on `tasks` that inserts `old`'s values into `jobs`. It updates or deletes every task, and drops the trigger and `tasks`. That is allowed, against P76, and a row that an offline device had saved does not show. With `INSERT … SELECT` the drop is refused. No migration tool is known to copy in this way.

**Cause.** `addCopies` in internal/store/sandbox/plan.go counted only the tables that an insert names, and `new` and `old` name none. So a copy into a view with an `INSTEAD OF` trigger was missed too.

**Fix.** An insert that reads `new` or `old` also has for sources its trigger's table or view, and those of each write that may fire the trigger, at any depth.

**Test.** `TestATableThatATriggerHasCopiedRowByRowCannotBeDropped` and `TestACopyIsFollowedThroughTheRowsOfTriggers` in copied_tables_test.go.

**Cost.** An audit trigger cannot be told from a copy. A transaction that fires one, into a newer table, cannot also drop the audited table. The next transaction can, and so can a migration, as the error says.

**Attempts to break it.** An independent check copied by `UPDATE`, and through a staging table, on real processes. The drop was allowed, as before the fix: [copy-by-update-drop-allowed](copy-by-update-drop-allowed.md). The only new refusal was the audit trigger's, and the next transaction could drop the table.
