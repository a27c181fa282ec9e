# tightening-hides-settled-row: rewording a CHECK hid a row whose value came from a settlement

**Status:** fixed.

**Found by.** An independent check of rules 3, on real processes. Release d1b82ab3 has it too.

**How it showed.** A stranded write gave a row the value 7 in place of 70. The founder tightened the `CHECK` to under 50, and the row was hidden.

**Cause.** An application stops counting once a cell that it sets is constrained. The rows were checked by what they showed before that.

**Fix.** A new wording or `UNIQUE` is refused while a life that shows passes it only by an application's value. The error names the row, and says to set the value with `UPDATE`.

**Test.** `TestACheckThatEveryRowPassesHidesNoRowThatASettlementWrote`, under rules 2 and 3.

**Cost.** That refusal, and a read of every settlement. As before, the write's amounts then leave the row, and the write is listed until it is applied again.

**An independent try at breaking it.** A stranded write applied to another row with a replaced value, and a kill before the CHECK was tightened; the change was taken, and the row kept that value.
