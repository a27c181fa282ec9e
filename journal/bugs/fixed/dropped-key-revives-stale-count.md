# dropped-key-revives-stale-count: dropping a foreign key changes the count of a row that shows

**Status:** fixed.

**Found by.** An independent check of the fixes to rows, on real processes.

**How it showed.** A line shows 5, and has an insert of 400 under an old order. The sole founder, who holds everything, drops the foreign key. The line shows 405, with no warning.

**Cause.** An insert was stale only while the catalog had its key. The purge before a drop deletes hidden rows, and did not recount those that show.

**Fix.** The fix of [stale-insert-adds-up](stale-insert-adds-up.md) was undone, so no insert is stale. The line has 405 both before and after, which is that bug.

**Test.** `TestDroppingAForeignKeyChangesNoCount` in nested_keys_test.go, which fails without the fix.

**Cost.** [stale-insert-adds-up](stale-insert-adds-up.md) is open again.

**Attempts to break it.** An independent check ran the first case again, and random histories that drop foreign keys among nested primary keys. Replicas agreed, with each other and with SQLite.
