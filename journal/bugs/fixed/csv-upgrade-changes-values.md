# csv-upgrade-changes-values: the documented way across a change of format silently changed values

**Status:** fixed.

**Found by.** An independent check of the operator's tools, on real processes.

**How it showed.** Through CSV, empty text became NULL, a blob in a `UUID` column became text, and so did numbers in a column with no type.

**Cause.** CSV keeps no types, and the old builds cannot be changed.

**Fix.** No code but a message has changed: the procedure was wrong. The refusal of an old folder and docs/operating.md now give one that keeps types, through `export --sqlite` and SQLite's own shell. `sql --format csv` and `import --csv` are as they were, and as lossy.

**Test.** internal/cli/testdata/carry_rows.txtar carries out the procedure with those values. The independent check's script follows the old one, and so still shows the changes.

**Cost.** It needs the program `sqlite3`, and saves each row as an operation.

**Attempts to break it.** An independent check followed the procedure from b834b71 and ae9fc3f with both flood schemas, awkward text, 300 random reals and a large blob, and every value was kept. But those builds' own export turns text in an `ANY` column into numbers (`upgrade-by-old-export-converts-any`), and a table that refers to itself stops with an error if a child comes first.
