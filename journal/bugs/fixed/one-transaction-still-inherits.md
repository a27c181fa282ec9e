# one-transaction-still-inherits: a key that one transaction vacates and uses again inherits the children of an insert that its writer had not seen

**Status:** fixed.

**Found by.** An independent check of the fixes to rows, on real processes.

**How it showed.** Two devices have each inserted the list `current`, or one has replaced it, and that one adds an item. Later the other, in one transaction, renames the list and inserts a new `current`. When they meet the item is in the new list.
In two transactions it is not.

In the other case, a device that is offline enters a line and a label under an order. Another deletes that order, and enters the order and the line again. The label shows under the new line.
That differed between one transaction and several only under the fix of stale-insert-adds-up. Since that was undone, the label shows either way.

**Cause.** The fix of [moved-key-inherits-children](moved-key-inherits-children.md) signed one insert, which ends only the writes that it has seen. A delete ends all earlier ones.

**Fix.** The operation has a delete and then an insert of that row, as two transactions would. Where only a cascade removed the row there is no delete, as there would be none in two transactions.
A first fix did that only for a change of key, or where some foreign key does not cascade. Since [netting-misses-two-cases](netting-misses-two-cases.md) it is so for every table that a foreign key points at.
The other case is part of [stale-insert-adds-up](stale-insert-adds-up.md).

**Test.** `TestAVacatedKeyInheritsNoChildOfAnUnseenInsert` and `TestADeletedKeyInheritsNoChildThoughEveryForeignKeyCascades` in netting_test.go.

**Cost.** The policies must allow that delete. Such a row takes two of a transaction's 10,000 changes, so one transaction can reload or shift only 5,000 keys of a table that has a foreign key pointing at it.
In any table, a `DELETE` and an `INSERT` no longer save a row back: they replace earlier concurrent additions, as they do in two transactions.
The change stream treats it as any delete: a device that updated the old row meanwhile is told that it was overwritten, even if its update is the later and so applies to the new row.

**Attempts to break it.** An independent check's random transactions found nothing in the second fix: see [netting-misses-two-cases](netting-misses-two-cases.md). An independent check tried the first with twin transactions, schema changes, interactive transactions, the history, and a revocation that was withdrawn after a kill, which all held.
