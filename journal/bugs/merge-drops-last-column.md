# merge-drops-last-column: a column vanishes when a concurrent change takes its table's 1,024th place

**Status:** open.

**Found by.** An independent check of the stated limits, on real processes.

**How it showed.** A table had had 1,023 columns, and had two left. Two founders who were apart each added a column and filled it. After the merge one column was gone, with no conflict and no alert (P77, P17). Its values are still in the log. By reading, the 4,095th table goes the same way.

**Cause.** `addColumn` in internal/core/schema/column.go leaves out a column beyond `limit.Columns`, and counts the dropped ones too.

**Fix.** None has been built. Left to try: bound a merge by the columns that are present, which needs a new rules number. Without one, founders could be refused well short of the limit, and alerted to a column that was left out.

**Test.** `TestBugAMergeDropsATablesLastColumn` in internal/testing/acceptance/schemas/bug_merged_limits_test.go is expected to fail.
