# damaged-tables-found-but-not-repaired: some calls met damaged tables and started no repair

**Status:** fixed.

**How it showed.** With a bad page in `tables.db`, `import --csv` blamed the file's lines, and a row's history failed with "disk I/O error" again and again.

**Cause.** A repair began only if a call's error said that it was damage. SQLite passes on only a code, and the import of CSV filed every error as a row's problem.

**Fix.** After every call, the node asks the page store and the log whether any read has met damage, and stops to be repaired if so. The import of CSV ends at damage.

**Test.** `TestEveryCallThatMeetsDamagedTablesStartsARepair` in internal/node/tables_test.go. It fails without the fix with "fails, and nothing is repaired". The first reproduction now passes.

**Cost.** None known.

**Attempts to break it.** An independent check flipped a bit in each sector of `tables.db` but the first, made it unreadable, or cut the file there, on a device that follows one group. A write, a new index, `verify`, an export and a sum then each worked or began a repair, in all 675 cases. The damage came before the start.
