# one-transaction-still-inherits: a key that one transaction vacates and uses again inherits the children of an insert that its writer had not seen

**Status:** open. It is fixed for a change of key, and for a delete where some foreign key that does not cascade points at the table. It remains for a `DELETE` and an `INSERT` where every such key is `CASCADE` or `SET NULL`.
The tester's other case is part of [stale-insert-adds-up](stale-insert-adds-up.md), which is open too.

**Found by.** A tester of the fixes to rows, on real processes.

**How it showed.** Two devices have each inserted the list `current`, or one has replaced it, and that one adds an item. Later the other, in one transaction, renames the list and inserts a new `current`. When they meet the item is in the new list.
In two transactions it is not.

In the other case, a device that is offline enters a line and a label under an order. Another deletes that order, and enters the order and the line again. The label shows under the new line.
That differed between one transaction and several only under the fix of stale-insert-adds-up. Since that was undone, the label shows either way.

**Cause.** The fix of [moved-key-inherits-children](moved-key-inherits-children.md) signed one insert, which ends only the writes that it has seen. A delete ends all earlier ones.

**Fix, in part.** The operation has a delete and then an insert of that row, as two transactions would. The format has always allowed that. Where only a cascade removed the row there is still no delete, as there would be none in two transactions.

**What was tried.** Nothing was built for the rest. Where every foreign key cascades, the writer nets a `DELETE` and an `INSERT` to a `REPLACE`, whose ends cover only the inserts that it has seen.
Signing the delete there too should mend it, but would spread the costs below to those tables, and make such a transaction recount the row's counters. That was only reasoned.

**Test.** `TestAVacatedKeyInheritsNoChildOfAnUnseenInsert` in netting_test.go. Three of its four races fail without the fix, and the last holds that a `REPLACE` is unchanged.
`TestBugADeletedKeyInheritsAChildIfEveryForeignKeyCascades` shows the rest, and is expected to fail.

**Cost.** The policies must allow that delete. Such a row takes two of a transaction's 10,000 changes, so one transaction can shift only 5,000 keys of a table that has a foreign key pointing at it.
The change stream treats it as any delete: a device that updated the old row meanwhile is told that it was overwritten, even if its update is the later and so applies to the new row.

**Attempts to break it.** A tester tried twin transactions, schema changes, interactive transactions, the history, and a revocation that was withdrawn after a kill, which all held. A `DELETE` and an `INSERT` still inherit such a child if every foreign key that points at the table is `CASCADE` or `SET NULL`, and one transaction can no longer delete and reload 6,000 parents.
