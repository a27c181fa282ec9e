# unchanged-schema-wipes-tables: the founding file empties its tables when it is given to `migrate`

**Status:** fixed.

**Found by.** An independent comparison with SQLite, on real processes.

**How it showed.** The file began with `DROP TABLE IF EXISTS`. `init` took it for a whole schema, and `migrate` for a change (P73, P17).

**Cause.** The first word alone decided.

**Fix.** A change is refused if it could also found a database, and creates a table that exists.

**Cost.** To make a table anew, leave out `IF EXISTS`.

**Test.** `TestAMigrationIsRefusedIfItsTextCanBeReadInTwoWays` in acceptance/schemas/unlike_test.go.

**An independent try at breaking it.** With a byte-order mark, comments, another case, DROP VIEW first, and inside BEGIN; the rows stayed. One more DROP without IF EXISTS makes the file a change, which empties the table.
