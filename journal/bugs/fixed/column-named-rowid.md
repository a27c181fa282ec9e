# column-named-rowid: a column named rowid beside a full-text index left a folder that could not be opened

**Status:** fixed.

**How it showed.** After `RENAME COLUMN source TO rowid`, the index missed new rows, and a replica that had to fill it failed at every start with "datatype
mismatch".

**Cause.** The index's upkeep always spelt `rowid`, and the name was checked only when the index was made.

**Fix.** The index reserves the name. A change that takes it is invalid, and a column that took it concurrently shows under a suffix. So the app's joins by
`rowid` go on working too.

**Test.** `TestAFounderMayNotTakeANameThatAFullTextIndexNeeds` and `TestConcurrentSchemaChangesMergeIntoOneThatWorks` in fold_test.go. Without the fix the first
finds the name accepted, and the second fails with "the replica has stopped". Both first reproductions now pass.

**Cost.** Validity and merging have changed for these names.

**Attempts to break it.** An independent check read the reserved names, and ran 2,400 further seeds of the search of full contents, and 200 more
with speculations and past views added, which all passed. It has such names.
