# explicit-write-taken-for-cascade: a DELETE, or a SET to NULL, is not saved if its transaction also deletes the row's first parent

**Status:** fixed.

**Found by.** An independent check of the core's promises, on real processes.

**How it showed.** A task is Ann's, and a device that is offline gives it to Cy. Later another, in one transaction, gives it to Bob, deletes Ann and deletes the task. When they meet the task is back.
Likewise `SET owner = NULL` lost to the earlier write, if its transaction deleted Ann under `ON DELETE SET NULL`.

**Cause.** A writer does not record what a foreign key's action did. It took every delete and every NULL for that, once the parent that the row had at the start had been deleted.

**Fix.** It asks what made each change. A delete is left out only if a cascade made it, from a parent that the row had at the start and still points at. A NULL is left out only if no `SET` has named that key's columns.

**Test.** `TestAStatementIsNeverTakenForAForeignKeysAction` in netting_test.go. Seven of its nine races fail without the fix, and the others hold that a plain action is still not recorded.

**Cost.** These deletes and NULLs are now changes, so the policies must allow them, as they always had to if the first parent stayed.

**Attempts to break it.** An independent check raced 1,800 random transactions against earlier writes on real processes, each whole and statement by statement, and no delete or NULL was lost. An addition is still lost, as before, if its transaction then cascades over a row that another device has moved.
