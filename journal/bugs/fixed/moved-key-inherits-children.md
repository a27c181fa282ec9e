# moved-key-inherits-children: a key that one transaction vacates and uses again inherits the old row's children

**Status:** fixed.

**Found by.** An independent check of the core's promises, on real processes.

**How it showed.** A device that is offline adds an item to the list `current`. Another, in one transaction, renames that list and inserts a new `current`. When they meet the item is in the new list.
So it was after a `DELETE` and an `INSERT` in one transaction, under `NO ACTION`.

**Cause.** The net change was one insert, signed as if it were a first one, or a `REPLACE`. Nothing recorded that the old row had left.

**Fix.** That insert now ends the writes that it has seen, with a cause that always holds, and recounts the counters. It does not end them if a child has stayed behind, as one can under a deferred key.
SQLite gives such a child to the new row, so the app means the key to keep its children, and the unseen ones follow it too.
A delete has since taken the place of those ends, unless a cascade removed the row: [one-transaction-still-inherits](one-transaction-still-inherits.md).

**Test.** `TestAKeyThatOneTransactionVacatesAndUsesInheritsNoChild` in netting_test.go, which fails without the fix under each action. `TestWhatATransactionPutsBackKeepsItsCountsAndChildren` holds the exception.

**Cost.** Such an insert reads its row's history, looks for children once under each foreign key, and has a dot for each author. In a table that has `NO ACTION` or `RESTRICT` children, a `DELETE` and an `INSERT` no longer
count as saving the row back, so they replace earlier concurrent additions, as they do in two transactions. `REPLACE` is unchanged.

**Attempts to break it.** An independent check raced random and chosen transactions on real processes, and the children of an insert that the writer had seen were not inherited. They still are if the other device had itself inserted or replaced the old parent, though not if the statements are separate transactions.
