# hidden-or-loses-rows: a query of `tidewatch_hidden` with an `OR` of two tables, or a `RIGHT JOIN`, can miss rows

**Status:** fixed.

**How it showed.** With three hidden rows in `c` and two in `d`, `WHERE (table_name = 'c' AND hidden = 1) OR (table_name = 'd' AND key <> '')` counted 3 of the 5. A `RIGHT JOIN` on `table_name` gave 1 of 3 unmatched rows. A plain scan, `table_name = x` and `IN` were right.

**Cause.** The cursor in internal/store/sandbox/hidden.go numbered its rows afresh in each scan, and gave that number as the rowid. Where SQLite combines scans, it takes rows with one rowid for the same row. b834b71 numbered them in the same way.

**Fix.** The virtual table is declared with `PRIMARY KEY (table_name, key)` and `WITHOUT ROWID`, so SQLite tells its rows apart by what they are.

**Test.** `TestAQueryThatCombinesScansFindsEveryHiddenRow` in sqlite_test.go, which is the first reproduction. It fails without the fix with "got [[3]], want [[5]]".

**Cost.** `tidewatch_hidden` no longer has a `rowid`.

**Attempts to break it.** An independent check tried keys that differ only in case or a trailing space, empty keys and blobs, under overlapping arms of an `OR`, `IN`, `RIGHT JOIN`, `FULL JOIN` and `DISTINCT`. All six counts were right.
