# merged-schema-stops-replicas: two accepted, concurrent schema changes stopped every replica for good

**Status:** fixed.

**How it showed.** One founder renamed a column to `rank`, `rowid` or an index's name, while another made a full-text index on it. Or each dropped one of the
last two columns of a table with no key. No replica could start again. Two `UNIQUE` constraints with different `ON CONFLICT` clauses did the same.

**Cause.** Only a writer asked SQLite whether it could make a schema. The merge could be one that it refuses, and SQLite refuses a full-text index only after it
has begun to write, which the fold's connection cannot take back.

**Fix.** Each of these now has a form that SQLite takes. A column whose name a full-text index needs gets a suffix, as in any other clash of names. A table with
no other column lists its `rowid`. Of two conflict clauses, the first holds. A full-text index is tried in an empty database first, and left out if SQLite
refuses it there. A generated column may not read an implicit rowid, and no column may be called `true` or `false`, since a rename would then change what other
expressions mean.

**Test.** `TestConcurrentSchemaChangesMergeIntoOneThatWorks` in fold_test.go. It fails without the fix with "the replica has stopped". Both first reproductions
now pass.

**Cost.** The two names, the rowid in a generated column, and contradictory clauses in one schema are now invalid.

**Attempts to break it.** An independent check ran 2,400 further seeds of the search of full contents, and 200 more with speculations and past
views added, which all passed. Concurrent changes around a pending foreign key did break: [pending-key-splits](pending-key-splits.md) and
[misfit-parent-freezes-schema](misfit-parent-freezes-schema.md). So did [merged-schema-cannot-be-given-back](merged-schema-cannot-be-given-back.md).
