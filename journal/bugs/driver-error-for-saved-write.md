# driver-error-for-saved-write: `Scan` can give the context's error for a write with `RETURNING` that is saved

**Status:** open.

**Found by.** An independent reading of the documents, for promises that had gained exceptions.

**How it showed.** Of 5,000 such writes with random deadlines under 2 ms, 4,782 were saved. The context had ended for 2,341 of those by the time that the driver answered, and `Scan` failed for 202.

**Cause.** Package `database/sql` closes an answer from a goroutine of its own once the caller's context ends, and then gives that context's error. It asks the driver nothing.

**What was tried.** Its source was searched for a way round. A driver cannot replace the context, the error or the closing. Saving within `Rows.Next` is no better, since `Scan` comes later still. The driver could fail with an error that says "saved" whenever the context has ended. That would turn 2,341 saved writes into errors in place of 202, which a program that retries on any error would save twice, and a context could still end just afterwards.

**Test.** `TestBugScanFailsForAWriteThatIsSaved` in sqldriver is expected to fail.

**What is left.** Refusing `RETURNING` outside a transaction under any context that can end would close the gap, and break most programs that use it. Meanwhile the error is no `*tidewatch.Error`, so none of the codes that mean "not saved" matches it. `sqldriver.WithResult` tells the truth, and a transaction has no such gap.
