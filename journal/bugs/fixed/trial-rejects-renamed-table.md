# trial-rejects-renamed-table: a sound trigger refused every write once its table was renamed or got a suffix

**Status:** fixed.

**Found by.** An independent check of recent fixes, on real processes.

**How it showed.** A trigger had been respelt, and worked. After `ALTER TABLE t RENAME TO u`, inserts failed with "could not be respelt". So they did if two founders had each made `t`, or if an `AUTOINCREMENT` table that the trigger writes was renamed.

**Cause.** The two programs that the check compares differed in a table's name: in the operand of `Clear`, and in the text by which `AUTOINCREMENT` looks the table up. The fix of [respelling-misses-filter](respelling-misses-filter.md) brought this.

**Fix.** The comparison leaves out that operand, and the check's tables have no `AUTOINCREMENT`, as a replica's own have none.

**Test.** `TestARespeltTriggerOutlivesTheRenameOfATable` in renames_test.go.

**Cost.** None.

**Attempts to break it.** An independent check renamed a trigger's table concurrently, and then gave the table that it writes an index, a generated column, a foreign key and a new name for a column. It held, in both orders.
