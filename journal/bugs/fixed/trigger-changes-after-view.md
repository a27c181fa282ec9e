# trigger-changes-after-view: in a trigger, `changes()` was wrong after a write to a view that matched nothing

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [trigger-changes-is-outer-count](trigger-changes-is-outer-count.md), on real processes.

**How it showed.** The trigger skipped its insert, or the write was refused. Since that fix, a trigger that called `total_changes()` also refused every write with no session.

**Cause.** Only a write to a table counted as one.

**Fix.** Any statement but a `SELECT` counts. In a trigger, `total_changes()` counts from the start of the request.

**Test.** `TestChangesInATriggerCountsItsWriteToAView` in sqlite_test.go, which fails without the fix. The independent check's script passes.

**Cost.** None known.

**Attempts to break it.** An independent check compared fifteen trigger bodies with SQLite, with inserts, updates and deletes through views. All agreed. `total_changes()` in a trigger's `WHEN` still refuses the write, with the documented error.
