# returning-rows-unseen: a transaction that loosened a CHECK wrote without seeing the rows that this brought back

**Status:** fixed.

**How it showed.** A founder dropped a reworded `CHECK` and then ran `UPDATE t SET cots = 1`, in one transaction. Afterwards a row had 500. An `INSERT` of such a row's key was not refused, and took that row's place, without its children.

**Cause.** Since [late-write-fails-check](late-write-fails-check.md) a schema change can bring rows back. A transaction's own tables had only those that showed when it began.

**Fix.** The commit is refused if rows are written after such a change, and a hidden row now passes. It says to commit the change first. With no such row, the transaction is taken as before.

**Test.** `TestATransactionDoesNotWriteOverRowsThatItBringsBack` in checks_test.go. Without the fix the commit succeeds.

**Cost.** That refusal, and one more reading of the table. A query in such a transaction still lacks those rows until the commit.

**Attempts to break it.** An independent check broke it: a write that matches only the returning rows is not refused, and misses them. In the same transaction or migration, dropping a foreign key deleted their children, and a tighter `CHECK` was accepted over them. See [loosened-check-still-unseen](loosened-check-still-unseen.md).
