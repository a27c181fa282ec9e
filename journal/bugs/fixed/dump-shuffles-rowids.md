# dump-shuffles-rowids: loading a dump gives random rowids to a table with no primary key

**Status:** fixed.

**Found by.** An independent check of imports, at d1b82ab3.

**How it showed.** `ORDER BY rowid` was shuffled, and a join on the rowid found nothing.

**Cause.** A plain dump carries rowids only as the order of its inserts.

**Fix.** transfer/rowids.go gives those inserts the numbers that SQLite would. Rows from CSV keep random rowids, since two devices may import at once.

**Cost.** None.

**Test.** `TestRowsWithNoKeyKeepTheDumpsOrder` in internal/transfer.

**An independent try at breaking it.** Tables with a generated column, quoted names and a column named rowid; the rowids were SQLite's.
