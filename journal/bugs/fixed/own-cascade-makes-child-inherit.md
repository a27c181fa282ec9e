# own-cascade-makes-child-inherit: a row that a thief deleted inherits, if one transaction cascades over its parent and enters both again

**Status:** fixed.

**Found by.** An independent check of the fix of [own-cascade-outlasts-thief](own-cascade-outlasts-thief.md), which caused it, on real processes.

**How it showed.** A list has once been moved to a board. A thief deletes its card, which has a count of 40 and a note. One transaction deletes the board, and enters the list and the card again.
After the revocation the card has 41, and the old note.

**Cause.** The writer remembered that its transaction had ended the list only if the list's cause always held. Since that fix it may hold only while the move is live. So the card got no cause.

**Fix.** The writer remembers the list's cause, which is one more way for a reference to the old list to be broken.

**Test.** `TestARowUnderAParentThatIsEnteredAgainWithItsCascadeInheritsNothing` in netting_test.go.

**Cost.** None.

**Attempts to break it.** An independent check reran the case, and 275 random thefts with such transactions, two of which had shown the bug. No row inherited. 6,500 transactions by eight clients at once matched SQLite.
