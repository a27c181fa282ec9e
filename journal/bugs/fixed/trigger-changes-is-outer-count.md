# trigger-changes-is-outer-count: in a trigger, `changes()` after a statement that changed nothing was the client's count, or an error

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [script-last-insert-rowid-is-zero](script-last-insert-rowid-is-zero.md), on real processes.

**How it showed.** A trigger with `UPDATE ...; INSERT ... WHERE changes() = 0` skipped its insert after an earlier write in the request. Since that fix it also made a lone insert fail. `total_changes()` still gave 0 for earlier requests.

**Cause.** That a trigger's statement had run was told from the number of rows changed.

**Fix.** The frame of a trigger's statement says whether a write came before it. A request with no session refuses `total_changes()`.

**Test.** `TestChangesInATriggerCountsItsOwnStatementThatChangedNothing` in sqlite_test.go, which fails without the fix. The independent check's script passes.

**Cost.** None known.

**Attempts to break it.** An independent check compared 14 shapes of trigger with SQLite, among them nested ones and `WHEN` clauses. Each agreed or was refused, except that the count is still the outer one after a trigger's write to a view that matches nothing (trigger-changes-after-view).
