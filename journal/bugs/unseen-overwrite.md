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

**Cost.** Availability: an interactive transaction can now fail at `COMMIT`, and must be run again. A member who keeps writing one cell can keep long
transactions on that cell from committing. Writes of under 25 ms that are sent whole are never refused so.

**Attempts to break it.** None yet.
