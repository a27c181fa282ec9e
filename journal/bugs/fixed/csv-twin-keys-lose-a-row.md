# csv-twin-keys-lose-a-row: a CSV import keeps one of two lines that clash by a `NOCASE` key or a replacing `UNIQUE`

**Status:** fixed.

**Found by.** An independent check of imports, at d1b82ab3.

**How it showed.** It said "Saved 2 rows", and the table had one.

**Cause.** Twins were found by the bytes of the primary key alone.

**Fix.** transfer/twins.go compares keys by their collations, and every `UNIQUE` value in a table with an `ON CONFLICT` clause. Parents are found by collation too.

**Cost.** Memory for one more map in such tables.

**Test.** `TestNoLineSilentlyTakesThePlaceOfARowOfTheFile` in internal/transfer.

**An independent try at breaking it.** Twins by a generated column were refused, and ignored twins noted; twins by a column's default still lose a row (csv-fixes-miss-neighbours).
