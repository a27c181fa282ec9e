# constraint-change-closes-table: some changes of constraints keep a large table closed while every row is judged again

**Status:** open.

**Found by** the work on [migration-closes-table](fixed/migration-closes-table.md), which left these cases.

**How it shows.** No replica can read or write the table until its rebuild ends, though no row changes. Such a rebuild took 15 s or more for a million rows in the case that is fixed. Three cases are left: dropping a `SET NULL` key that a `UNIQUE` includes, adding a `UNIQUE` later than its column, and a restart during the rebuild for any change of constraints.

**Cause.** A large table is closed during the rebuild for any change of its constraints, which is short if `spareRows` in internal/store/tables keeps the rows. It keeps none if a `UNIQUE` might hide a row that is no suspect. It also needs the former catalog, which the fold lacks after a restart.

**Why it is open.** No fix has been tried. The rows that share a `UNIQUE` value could be found by a query, and reviewed alone. Until then, make such a change at a quiet time.

**Test.** `TestBugDroppingAKeyThatAUniqueIncludesJudgesEveryRow`, `TestBugAUniqueThatIsLaterThanItsColumnJudgesEveryRow` and `TestBugAChangeOfConstraintsJudgesEveryRowAfterARestart` in internal/store/tables. They count the rows that the change visits, and do not time the wait.
