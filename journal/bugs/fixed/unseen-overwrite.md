# unseen-overwrite: an open transaction replaced a write that it never read, and that writer was not told

**Status:** fixed.

**How it showed.** Another device's update arrived while a transaction was open. The transaction replaced its value, and the other device got no
`overwritten` line.

**Cause.** The operation names the heads as of the commit as its parents, so it claims to have seen what its SQL never read. That holds for every
interactive transaction, and for a write of over 25 ms.

**Fix.** Before it is staged, each edit is compared with the history of its row, its parents and its `UNIQUE` values since the transaction's snapshot,
changes of verdict included (`CheckOvertaken` in internal/store/tables/overtaken.go). If either side would beat the other, the commit fails with
"database is locked" and saves nothing. The replica runs a transaction that was sent whole again by itself. Signing with the older parents was the
other choice. It needs the merge state and the grants as of the snapshot, which are not kept.

**Test.** `TestATransactionIsRefusedIfWhatArrivesClashesWithIt`, `TestATransactionIsRefusedIfAWriteThatItBeatsIsRevived` and
`TestASlowWriteRunsAgainOnWhatArrivedMeanwhile` in intent_test.go. Without the fix they fail with "<nil>, want overloaded", and with a note that lacks
the other write. The first reproduction took the commit to succeed, and now stops at its refusal, which is the fix that its report proposed.

**Cost.** Availability: an interactive transaction can now fail at `COMMIT`, and must be run again. A member who keeps writing one cell can keep
interactive transactions that clash with it from committing. A transaction that is sent whole is never refused so.

**Attempts to break it.** An independent check ran 288 pairs of transactions on cascades, retyped rows, `SET NULL` and counters. Each
pair ran with the other device's write arriving before the commit, and after it, and had to be refused or give the same tables. Two did not: see
[insert-after-migration-ends-counts](insert-after-migration-ends-counts.md). A member who kept writing starved a slow write that was sent whole: see
[slow-write-starves](slow-write-starves.md). The refusal is a right answer, since it saves nothing, says to run again, and leaves the other write in
place. Changes of verdict and groups were only read.
