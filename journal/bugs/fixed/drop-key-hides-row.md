# drop-key-hides-row: dropping a foreign key hid a row that showed

**Status:** fixed.

**How it showed.** A row that had lost a `UNIQUE` value showed with NULL, through its `SET NULL` key. When that key was dropped, the row vanished.

**Cause.** The purge before a drop wrote the NULL only if the constraint that the row had lost was the one being dropped.

**Fix.** It also writes it if the key through which the row reads NULL is dropped.

**Test.** `TestDroppingAForeignKeyKeepsARowThatLostAUniqueValue` in migration_test.go. It fails without the fix with `got [[1 1]], want [[2 1]]`. Both first
reproductions now pass.

**Cost.** None known.

**Attempts to break it.** An independent check had a thief hide or clear the row by another constraint before the drop. The purge lost data:
[purge-takes-too-much](purge-takes-too-much.md).
