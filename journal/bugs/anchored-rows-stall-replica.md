# anchored-rows-stall-replica: entering again a few rows that many keys had anchored held up every write for 38 s

**Status:** fixed.

**Found by.** A tester who attacked the fix of [anchors-stall-writer](anchors-stall-writer.md) with crafted operations, on real processes. That fix missed this case.

**How it showed.** 100 keys each moved 20 rows, with anchors. An honest transaction that entered 19 of them took 38 s on a loaded machine, and other writes waited for it.

**Cause.** The bound on weighing anchored writes was for each row, and that work did not count towards the bound for the transaction.

**Fix.** It counts. Once that is spent, only the write that prevails in a row is weighed. The same transaction takes 3 s on the same machine, and 0.45 s without anchors. The tester's script still calls that a stall.

**Test.** `TestATransactionsRowsShareOneBoundOnWeighingAnchoredWrites`, in internal/store/tables.

**Cost.** Each further such row still takes about a tenth of a second, for which the liars must write 1,900 changes. The later rows of a transaction that has spent its bound can inherit after a revocation, as in [many-keys-row-inherits](many-keys-row-inherits.md).

**Attempts to break it.** A tester reran the case on a loaded machine. The stall is shorter, but not gone: 19 rows held up other writes for 3 to 4 s, and 59 rows for 9 s. Once the keys were revoked, 19 rows took 0.7 s.
