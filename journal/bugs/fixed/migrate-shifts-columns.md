# migrate-shifts-columns: `migrate` puts a new column last, wherever the file has it

**Status:** fixed.

**Found by.** An independent comparison with SQLite, on real processes.

**How it showed.** The file's own trigger copied `SELECT *` into a new table, and saved a note as a phone number (P56, P73).

**Cause.** The difference was worked out by name alone.

**Fix.** A whole schema is refused if the table would not be as it says: by the order of columns, the case of their names, or `STRICT`.

**Cost.** A file that is already out of order must be put in order once.

**Test.** `TestAMigrationIsRefusedIfTheTableWouldNotBeAsItsTextSays` in acceptance/schemas/unlike_test.go.

**An independent try at breaking it.** A new column before a generated one, in a table with no key and after a drop, and STRICT added; each was refused, and the printed schema could always be given back.
