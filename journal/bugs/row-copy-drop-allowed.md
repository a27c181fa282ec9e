# row-copy-drop-allowed: a table can be dropped by the transaction that has copied it row by row with a trigger

**Status:** open.

**Found by.** A tester who attacked the fix of [copy-by-trigger-drop-allowed](copy-by-trigger-drop-allowed.md), on real processes. That fix records it as a cost, and did not cause it: an earlier build does the same.

**How it showed.** A transaction creates `jobs`, with other column names than `tasks`, and a trigger on `tasks` that inserts `old`'s values into `jobs`. It updates or deletes every task, and drops the trigger and `tasks`. That is allowed, against P76, and a row that an offline device had saved does not show. With `INSERT … SELECT` the drop is refused. No migration tool is known to copy in this way.

**Cause.** `addCopies` in internal/store/sandbox/plan.go counts only the tables that an insert names, and `new` and `old` name none.

**What was tried.** No fix was built, for lack of time. Only reasoned: count a trigger's own table as a source if it inserts into a table that the same transaction has created. That would also refuse the drop after an audit trigger of that kind.

**Test.** `TestBugATableThatATriggerHasCopiedRowByRowCannotBeDropped` in bug_schema_texts_test.go, which is expected to fail.
