# damaged-page-blocks-start: a bad bit in one of the first pages that a start reads of the tables kept the replica down

**Status:** fixed.

**How it showed.** The seeded run of disasters found it: every start failed with "open the tables: sqlite3: disk I/O error".

**Cause.** A device that follows only some groups makes its caches smaller, which has SQLite read the schema. SQLite's error was returned without the page store's, so nothing said that the tables were damaged and should be rebuilt.

**Fix.** Every failure in opening the tables carries the page store's error.

**Test.** `TestAReplicaStartsWhicheverPageOfItsTablesIsDamaged` in internal/node/tables_test.go. It fails without the fix with that message.

**Cost.** None known.

**Attempts to break it.** An independent check flipped a bit in each sector of `tables.db` but the first, made it unreadable, or cut the file there, on a device that follows one group. All 675 starts worked.
