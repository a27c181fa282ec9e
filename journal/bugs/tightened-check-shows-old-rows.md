# tightened-check-shows-old-rows: rows that passed an older wording of a CHECK show, though they fail the present one

**Status:** open.

**How it showed.** `ALTER CHECK (cots >= 0) TO (cots BETWEEN 0 AND 100)` is accepted, and a row with 500 shows, whether it was there before or arrives later.
docs/schema.md says so, but docs/guarantees.md promises that every read satisfies each `CHECK`. An export with such a row fails SQLite's `integrity_check`.

**Cause.** A value is valid if it passes any wording, since its writer may not have heard of the last.

**What was tried.** Only reasoned about. To hide or cancel such rows would lose honest work. To refuse every tightening needs a proof that one condition implies
another, and would refuse most honest loosenings too. To refuse only when a row fails now does nothing about rows that are on their way.

**Test.** `TestBugTightenedCheckShowsOldRows` in bug_tightened_check_shows_old_rows_test.go is expected to fail.
