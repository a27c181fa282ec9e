# export-stalls: one row under a trim of two columns held up the export to SQLite for many minutes

**Status:** fixed.

**How it showed.** With two texts of 60 KB the export took 32 s, and ignored its deadline. The time grows with the square of the size.

**Cause.** The fold computes such a call in linear time, but the exported database has SQLite's own function.

**Fix.** The export treats a search of two long values, whose lengths multiply to over 2^20, as a failure. So that column is written as an ordinary one, or that
index left out, and `tidewatch_omitted` says so.

**Test.** `TestATrimOfTwoLongColumnsDoesNotStallTheFold` in fold_test.go now exports too.

**Cost.** None known.

**Attempts to break it.** An independent check exported a row with texts of 100 to 400 KB under `rtrim` and `instr`, and under `trim` in an index, a partial index, a `CHECK`, a stored column that another reads, with computed arguments and with a long literal. Each took under 10 ms. The schema refuses `replace`, `LIKE` and `GLOB` of two columns.
