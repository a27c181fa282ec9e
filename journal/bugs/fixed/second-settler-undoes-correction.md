# second-settler-undoes-correction: two devices that each applied an insert and its correction ended with the uncorrected value

**Status:** fixed.

**Found by.** An independent check of applied writes, on real processes. caf34bae does the same.

**How it showed.** An insert with a wrong note and its author's correction were both stranded. Two devices that were apart each applied both, and each showed the correction. Once they met, both showed the wrong note, and nothing was listed.

**Cause.** An application that several devices make keeps the time of the first. But the row that a settlement has to insert, and any constrained cell that it sets, are the settler's own write. That had the settler's time, so the second settler's copy of the wrong note beat the first settler's correction.

**Fix.** That write is dated as the write which it copies. It still follows all that the settler has seen in the row.
To leave the insert's cells blank would not have covered a `NOT NULL` column or a `UNIQUE` one. To keep the later application would again beat whatever people had written after the first.

**Test.** `TestASecondSettlerOfAWriteUndoesNoCorrectionOfIt`.

**Cost.** The row's history shows the settler's insert under the earlier date. A settler whose clock is behind the settled write can still lose its correction to another's copy, as any write with a slow clock can.
