# new-unique-takes-applied-amount: a new UNIQUE or a reworded CHECK took an applied write out of its row

**Status:** fixed.

**Found by.** An independent check of rows under load, once. It then repeated under rules 2 and 3.

**How it showed.** A stranded write added 5 and set a note, and was applied. The founder emptied the notes, and made them `UNIQUE`. The count lost the 5, and the write was listed again (P149). Even a looser `CHECK` put a row's old value back.

**Cause.** An application that sets a constrained cell counts not at all. The founder refused only if the row would then be hidden.

**Fix.** The founder first settles the write again, with the other cells and at the same time. It refuses while the row shows the application's value in that cell, and names the `UPDATE` to make.

**What was weighed.** The fold could leave out just the constrained cell, but only under rules 3. The write would have to be listed for that cell, and a dismissal would then take the amount out.
To refuse until the counter had been recounted would list a write whose amount is in the count, and invite applying it twice.

**What stays.** The write is listed again, as documented, if the founder had not seen the settlement. So it is if the application shares its time with other writes, behind a fast clock or within one millisecond, since a deeper copy would pass those.

**Test.** `TestANewUniqueTakesNoAppliedAmountOut`, `TestANewUniqueMovesNoAppliedAmountBehindARecount` and `TestARewordedCheckTakesNoAppliedValueOut`, under both rules.

**Cost.** One operation for each such settlement. A change that used to go through can now be refused.
