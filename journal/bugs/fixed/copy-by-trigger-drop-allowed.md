# copy-by-trigger-drop-allowed: a table can be dropped by the transaction that has copied it with a trigger

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [copy-through-view-drop-allowed](copy-through-view-drop-allowed.md), on real processes. No fix caused it.

**How it showed.** A transaction creates `jobs`, with other column names than `tasks`, fills it from `tasks` by firing a trigger, and drops `tasks`. That is allowed, against P76, and a row that an offline device had saved does not show. With a plain `INSERT` the drop is refused. No migration tool is known to copy in this way.

**Cause.** `planWrite` in internal/store/sandbox/plan.go takes the sources of a copy only from the statement's own words.

**Fix.** The inserts of each trigger that a statement may fire count as its own do (`addCopies` in internal/store/sandbox/plan.go).

**Test.** `TestATableThatATriggerHasCopiedCannotBeDropped` in copied_tables_test.go.

**Cost.** A transaction cannot drop a table that such an insert into a newer table names, even if the trigger did not run. A migration can. A trigger that copies row by row from `new` or `old` names no source, and is still not taken for a copy: it looks just like an audit trigger.

**Attempts to break it.** An independent check copied row by row with triggers on `UPDATE` and `DELETE`, on real processes. The drop was allowed, as before the fix: [row-copy-drop-allowed](row-copy-drop-allowed.md).
