# migrate-ignores-rename: `migrate` takes a `RENAME` in a whole schema for a new column

**Status:** fixed.

**Found by.** An independent comparison with SQLite, on real processes.

**How it showed.** After `RENAME phone TO landline` and `ADD phone`, the old numbers stayed under `phone` (P56, P73).

**Cause.** Only the outcome of the text was compared, by name.

**Fix.** A whole schema is refused if it gives up one of the database's names, and uses that name again.

**Cost.** Such a file must be written as its outcome.

**Test.** `TestAMigrationIsRefusedIfItsTextCanBeReadInTwoWays` in acceptance/schemas/unlike_test.go.

**An independent try at breaking it.** Swapped columns, swapped tables, and a name used again in another case; all were refused. So is an unchanged founding file that rebuilds a table as Prisma does.
