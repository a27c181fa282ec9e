# loosened-check-still-unseen: what followed a loosened CHECK in one transaction missed the rows that returned, and could delete their children

**Status:** fixed.

**Found by.** An independent check of recent fixes, on real processes.

**How it showed.** A reworded `CHECK` hid a row and its child. `DROP CHECK` and `DROP FOREIGN KEY`, in one transaction or migration, brought back the parent and deleted the child for good. An `UPDATE` that matched only the returning row changed nothing, and a tighter `CHECK` or a new `UNIQUE` hid it again.

**Cause.** Rows return only once the change is saved. The fix of [returning-rows-unseen](returning-rows-unseen.md) refused only a transaction that had changed some other row, and migrations did not go through it.

**Fix.** One check serves transactions, migrations, dry runs and the drafting of proposals (internal/store/sandbox/returning.go). Once a hidden row is let go, it refuses every statement that reads or writes rows, whatever that found, and every schema change that depends on rows: a dropped foreign key or `UNIQUE`, a new `UNIQUE`, an expression that could fail, or another `CHECK`'s new wording.

**Test.** `TestNothingThatDependsOnRowsFollowsTheirReturn` in checks_test.go.

**Cost.** The refusal is wider than it must be: it takes in statements on other tables, and two loosenings of which each brings back its own rows. It came only at the commit, until [open-query-misses-returning-rows](open-query-misses-returning-rows.md) was fixed. With no row to bring back, nothing is refused.

**Attempts to break it.** An independent check ran 193 random mixes of loosened `CHECK`s, other schema changes and writes over hidden rows, as one transaction and, where possible, as one migration, on real processes. Each was refused, or ended as its statements did when run apart.
