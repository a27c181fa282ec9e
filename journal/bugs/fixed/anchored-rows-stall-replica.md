# anchored-rows-stall-replica: entering again a few rows that many keys had anchored held up every write for 38 s

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [anchors-stall-writer](anchors-stall-writer.md) with crafted operations, on real processes. That fix missed this case.

**How it showed.** 100 keys each moved 20 rows, with anchors. An honest transaction that entered 19 of them took 38 s on a loaded machine, and other writes waited for it.

**Cause.** The bound on weighing anchored writes was for each row, and that work did not count towards the bound for the transaction.

**Fix.** It counts. Once that is spent, only the write that prevails in a row is weighed, and only for the condition that holds now. The independent check's script passes: 59 such rows take 1.8 s, and 1.4 s without anchors.
A first fix lacked the second half, and an independent check found that 59 rows still held up other writes for 9 s.

**Test.** `TestATransactionsRowsShareOneBoundOnWeighingAnchoredWrites`, in internal/store/tables.

**Cost.** The later rows of a transaction that has spent its bound can inherit after a revocation, as in [many-keys-row-inherits](many-keys-row-inherits.md).

**Attempts to break it.** An independent check reran the case on a loaded machine. The stall is shorter, but not gone: 19 rows held up other writes for 3 to 4 s, and 59 rows for 9 s. Once the keys were revoked, 19 rows took 0.7 s.
