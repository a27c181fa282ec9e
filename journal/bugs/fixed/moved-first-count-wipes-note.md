# moved-first-count-wipes-note: moving a stranded count cleared the other shelter's note

**Status:** fixed.

**Found by.** An independent check of the fixes to the screens, in a real browser.

**How it showed.** A count was stranded by its shelter's deletion, and moved to a shelter whose note was "GAS LEAK". The note became empty if it was a first count, or if the note had yet to reach the phone.

**Cause.** There were two. A settlement applied every column of a stranded insert to the existing row, even the empty note that nobody had typed. And the fix of [stranded-delivery-cannot-move](stranded-delivery-cannot-move.md) had the app insert a blank row before a move, where d1b82ab3 refused the move and kept the note. Both held for supplies too.

**Fix.** A stranded insert that is applied to an existing row leaves out the cells that are at a default of NULL or ''. That is in the replica, so the console and the command have it too. The app's blank inserts before a move are gone, and it says why it cannot move the change yet.

**Test.** `TestAStrandedInsertClearsNothingInTheRowThatItIsAppliedTo`, in acceptance/rows, and `TestAStrandedChangeWaitsForItsRowAndKeepsAnUnseenNote`, in e2e/field.

**Cost.** To clear such a column by a settlement, give the value in `set`. stranded-delivery-cannot-move is open again. A stranded insert that is moved to a row which the device lacks is still an insert there, and so is a case of [first-count-still-wipes-note](first-count-still-wipes-note.md).

**Rejected.** Leaving out every default. An operation does not say which columns its statement named, and 'open' or a priority of 3 may well have been meant. Hiding the blank insert's card would not have helped a first delivery, whose amount is in its insert.

**An independent try at breaking it.** Two stranded counts and the start of the headcount were moved; the total was right, and the note stayed.
