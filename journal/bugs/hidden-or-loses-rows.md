# hidden-or-loses-rows: a query of `tidewatch_hidden` with an `OR` of two tables, or a `RIGHT JOIN`, can miss rows

**Status:** open.

**How it showed.** With three hidden rows in `c` and two in `d`, `WHERE (table_name = 'c' AND hidden = 1) OR (table_name = 'd' AND key <> '')` counted 3 of the 5. A `RIGHT JOIN` on `table_name` gave 1 of 3 unmatched rows. A plain scan, `table_name = x` and `IN` were right.

**Cause.** The cursor in internal/store/sandbox/hidden.go numbers its rows afresh in each scan, and gives that number as the rowid. Where SQLite combines scans, it takes rows with one rowid for the same row. b834b71 numbered them in the same way.

**What was tried.** Declaring the virtual table with `PRIMARY KEY (table_name, key)` and `WITHOUT ROWID` made this test and `TestHiddenRowsMayExceedOneResult` pass. It was found too late for the full CI, and is not applied.

**Test.** `TestBugAnOrOfTwoTablesMissesHiddenRows` in bug_hidden_or_loses_rows_test.go, which is expected to fail.
