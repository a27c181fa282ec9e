# unique-substr-splits: where the evaluator and SQLite disagreed on a UNIQUE, the order of arrival picked the row

**Status:** fixed.

**How it showed.** Under `UNIQUE (substr(number, start))`, two rows whose start was -2^63 left one replica showing the first and another the second, under one
state hash.

**Cause.** The evaluator's `substr` differed from SQLite's there. And the fold wrote with `OR REPLACE`, so SQLite silently deleted whichever row it took to
clash.

**Fix.** The fold no longer lets SQLite delete anything. It takes out a row that loses a value itself (`evict`), and writes with `OR IGNORE`. If SQLite refuses
a row all the same, the table is filled again without the unique indexes that compute anything (`loosen`), so the rows are always those that the evaluator
chose. `substr` now follows SQLite at the extremes too.

**Test.** `TestAUniqueOnSubstrGivesOneRowInAnyOrder` in fold_test.go, and `TestSQLitesIdeaOfUniquenessRemovesNoRow` in internal/store/tables/unique_test.go,
which gives SQLite an `upper` that disagrees. Without the fix they fail with `got [[1 0]], want [[1 1]]` and `got ["3"], want ["1" "2" "3"]`. The first
reproduction now passes.

**Cost.** `substr` has changed for numbers beyond 2^61 and for an empty blob. On a loosened table the writer does not notice a clash under those indexes, so the
later row wins as if it were concurrent. No values are known that loosen one.

**Attempts to break it.** An independent check made the evaluator's `substr` and `upper` disagree with SQLite's on purpose, and ran 200 seeds
with cyclic keys, speculations, past views and restarts. At least 14 loosened a table, and none split. The independent check also ran 2,400 further seeds of the search
of full contents, and 200 more with speculations and past views added, which all passed. Reading `evict` led to a real split:
[pending-key-splits](pending-key-splits.md).
