# upgrade-changes-rowids-and-literals: the documented way to carry rows to a new version changed rowids and literals

**Status:** fixed.

**Found by.** An independent check of the operator's tools, on real processes.

**How it showed.** From b834b71, a column that held another table's `rowid` then pointed at nothing. From it and 7a117e8, a default with a carriage return came out with `\u000d` in its text.

**Cause.** Both are faults of the old builds' `export --sqlite` and `schema`, which are fixed in this one. The instructions relied on those commands.

**Fix.** They take the schema from `schema --json`, and a table with no primary key from a query. Followed against b834b71, they kept both.

**Test.** None in the suite, which has no old build to run.

**Cost.** None known.

**Attempts to break it.** An independent check followed the instructions from b834b71, with control characters in a default and in rows, 500 random reals, blobs, an `ANY` column and a table of 12,000 rows. Every rowid and value was kept.
