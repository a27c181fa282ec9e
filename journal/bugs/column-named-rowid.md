# column-named-rowid: a column named rowid beside a full-text index left a folder that could not be opened

**Status:** fixed.

**How it showed.** After `RENAME COLUMN source TO rowid`, the index missed new rows, and a replica that had to fill it failed at every start with "datatype
mismatch".

**Cause.** The index's upkeep always spelt `rowid`, and the name was checked only when the index was made.

**Fix.** The upkeep uses whichever of `rowid`, `_rowid_` and `oid` is free in the merged catalog, and a replica does without the index if none is. A founder's
device refuses the name, since it would break the app's joins.

**Test.** `TestAFounderMayNotTakeANameThatAFullTextIndexNeeds` and `TestConcurrentSchemaChangesMergeIntoOneThatWorks` in fold_test.go. Without the fix the first
finds the name accepted, and the second fails with "the replica has stopped". Both first reproductions now pass.

**Cost.** The check has moved from validity to the founder's device.

**Attempts to break it.** None yet.
