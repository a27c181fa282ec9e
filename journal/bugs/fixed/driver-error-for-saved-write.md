# driver-error-for-saved-write: `Scan` can give the context's error for a write with `RETURNING` that is saved

**Status:** closed. No driver can prevent that error, so it means that the outcome is unknown, and `sqldriver.WithResult` gives the outcome.

**Found by.** An independent reading of the documents, for promises that had gained exceptions.

**How it showed.** Of 5,000 such writes with random deadlines under 2 ms, 4,782 were saved. The context had ended for 2,341 of those by the time that the driver answered, and `Scan` failed for 202.

**Cause.** Package `database/sql` closes an answer from a goroutine of its own once the caller's context ends, and then gives that context's error. It asks the driver nothing.

**What was tried.** Its source was searched for a way round. A driver cannot replace the context, the error or the closing. Saving within `Rows.Next` is no better, since `Scan` comes later still. The driver could fail with an error that says "saved" whenever the context has ended. That would turn 2,341 saved writes into errors in place of 202, which a program that retries on any error would save twice, and a context could still end just afterwards.

**Test.** `TestTheResultTellsOfAWriteWhoseAnswerFailsWithItsContext`.

**What is left.** Refusing `RETURNING` outside a transaction under any context that can end would close the gap, and break most programs that use it. Meanwhile the error is no `*tidewatch.Error`, so none of the codes that mean "not saved" matches it. `sqldriver.WithResult` tells the truth, and a transaction has no such gap.

**Could the driver commit later?** No. It sees `Query` and `Close` whether or not `Scan` has succeeded, and a program may take a nil error from `Query` for success and never call `Next`. So to commit at `Close`, unless the context has ended, would lose writes that the program has seen succeed.

**An independent try at breaking it.** The argument held, but the remedy had a hole: a script whose later statement failed left the result empty, though an earlier one was saved. `TestTheResultTellsOfAWriteBeforeTheStatementThatFails` tests that fix.
