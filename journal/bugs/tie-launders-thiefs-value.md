# tie-launders-thiefs-value: a thief's value outlasted the thief, in a tie

**Status:** fixed.

**Found by.** An independent attempt to break adjustments, on real processes.

**How it showed.** A nurse and a thief entered one guest. The office tightened a `CHECK`, and then revoked the thief. The guest kept the thief's dose, with no conflict.

**Cause.** Nothing made a tie lapse with the write whose value it repeats.

**Fix.** A tie is anchored on that write, or on its author, since only such an anchor can give an earlier time. After the revocation the honest life is hidden and listed. A cut that keeps another of the thief's writes to the row, later than the honest one, keeps the tie too.

**Test.** `TestATieLapsesWithTheThiefWhoseValueItRepeats`.

**Cost.** None.
