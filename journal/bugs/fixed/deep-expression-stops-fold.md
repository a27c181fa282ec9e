# deep-expression-stops-fold: a long chain of generated columns could overflow SQLite's stack in the fold

**Status:** fixed.

**How it showed.** It was found while testing the other fixes to the fold. With a valid schema of 155 generated columns that each read the one before, or of
fewer with more operators, advancing the tables failed. A founder's device refused the deeper chains that were tried, but the schema was valid, so a founder who
lies could have stopped every replica.

**Cause.** The limit of 200 operators on a path did not count those of the generated columns that an expression reads, and is itself too high for some
operators.

**Fix.** A generated column or an index may have 64 on a path, those included. The heaviest operator that was measured, `BETWEEN`, overflows at about 160.

**Test.** `TestTheDeepestValidExpressionsCanBeFolded` in internal/store/tables/depth_test.go folds the longest valid chain of several kinds. Without the fix it
fails as SQLite runs out of stack.

**Cost.** Validity has changed: deeper expressions are refused.

**Attempts to break it.** An independent check looked for other recursion in SQLite. Patterns with 4,000 wildcards held. A JSON path did not:
[deep-json-path-crashes](deep-json-path-crashes.md).
