# table-list-refused-with-a-view: the first `pragma_table_list` was refused if the schema had a view

**Status:** fixed

**Found by** an independent check of how the code uses SQLite.

**How it showed.** The first such query after a start or a migration got `forbidden`, and a retry worked.

**Cause.** The pragma compiles a query of each view to count its columns, and the authorizer took that for the client's reading of a table.

**Fix.** Reads that are compiled once that pragma has begun are allowed. The client's own statement has been judged before.

**Test.** `TestTheFirstListOfTablesMayHaveAView`.

**Cost.** None.
