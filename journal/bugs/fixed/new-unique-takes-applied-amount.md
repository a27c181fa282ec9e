# new-unique-takes-applied-amount: a new UNIQUE or a reworded CHECK took an applied write out of its row

**Status:** fixed.

**Found by.** An independent check of rows under load, once. It then repeated under rules 2 and 3.

**How it showed.** A stranded write added 5 and set a note, and was applied. The founder emptied the notes, and made them `UNIQUE`. The count lost the 5, and the write was listed again (P149). Even a looser `CHECK` put a row's old value back.

**Cause.** An application that sets a constrained cell counts not at all. The founder refused only if the row would then be hidden.

**Fix.** The founder refuses while a row shows any value or count of such an application, and names the `UPDATE` to make. So the change alters no row. The write is then listed again, and the refusal says to dismiss it.

**What failed.** The founder first settled the write again by itself, with the other cells and at the same time. That [kept a thief's settlement](new-constraint-launders-thiefs-settlement.md) and [lost a value that a thief had covered](new-constraint-drops-covered-value.md), so it was deleted.
The fold could leave out just the constrained cell, but only under rules 3. The write would have to be listed for that cell, and a dismissal would then take the amount out.

**What stays.** If the founder had not seen the settlement, the write leaves its row and is listed again, as documented.

**Test.** `TestANewUniqueTakesNoAppliedAmountOut` and `TestARewordedCheckTakesNoAppliedValueOut`, under both rules.

**Cost.** A change that used to go through can now be refused, and its way out is a recount.

**An independent try at breaking it.** groups, twin settlements, offline recounts, and thieves who settle or overwrite; the first fix caused new-constraint-launders-thiefs-settlement and new-constraint-drops-covered-value. The second held against partial and compound indexes and generated columns.
