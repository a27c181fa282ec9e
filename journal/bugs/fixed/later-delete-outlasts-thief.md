# later-delete-outlasts-thief: a delete later in the transaction keeps a row that was entered again from getting its counts back

**Status:** fixed.

**Found by.** An independent check of the fix of [own-cascade-outlasts-thief](own-cascade-outlasts-thief.md), by a random search on real processes. It is what that fix left.

**How it showed.** A thief moves a card with a count of 400 from list 1 to list 2. One transaction deletes list 2, enters the card with 5 in list 3, and then deletes list 1. After the revocation it has 5, where three transactions give 405.
The same search then found that a row which the thief had deleted lost its counts too, if the transaction wrote its old parent, entered the row, and then deleted that parent.

**Cause.** The insert's cause counted all the transaction's deletes, whatever their order.

**Fix.** Edits say when they were made, and a cause counts only the deletes before its insert.

**Test.** `TestALaterDeleteInTheTransactionEndsNoRowThatWasEnteredAgain` and `TestARowThatACascadeWouldHaveReachedButForAThiefInheritsNothing`, in netting_test.go.

**Cost.** The writer searches the ancestors again whenever another delete comes between two such inserts. So after 16 of those in one transaction it no longer heeds their order.

**Attempts to break it.** An independent check ran 104 new random histories of a thief and two honest devices on real processes, and compared the rows after the revocation with SQLite's. None differed.
