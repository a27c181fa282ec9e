# resumed-stream-forgets-revived-winner: a stream that was resumed after a revival named a second winner

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [resumed-stream-names-two-winners](resumed-stream-names-two-winners.md), on real processes. That fix missed this order.

**How it showed.** A revived delete had beaten an update. A stream that was resumed after that said that a second delete had overwritten it, which no other stream did.

**Cause.** A resumed stream confirms a conflict by reading the log again, and that reading left out what earlier revivals had overwritten.

**Fix.** It takes those in at their places.

**Test.** `TestAStreamThatResumesAfterARevivalNamesNoSecondWinner`.

**Cost.** Each such reading works out the verdicts at the turning points that follow the device's writes.

**Attempts to break it.** An independent check resumed at every bookmark of 78 random histories with revocations and withdrawals. It held, though those had only about 170 overwrites.
