# fold-panics-on-damage: a bad bit that a revocation met panicked the process

**Status:** fixed.

**How it showed.** A replica first read a decayed operation when a revocation cancelled it, in a batch that also wrote one of the same rows: `index out of range`.

**Cause.** A step of the fold that fails leaves rows in the tables' lists, and empties the edits that they point to. The fold went on to the fresh operations, and followed such a pointer.

**Fix.** After a failure the fold enqueues nothing more, so the error reaches the node, which repairs itself.

**Test.** `TestDamageThatARevocationFindsIsRepaired` in repair_test.go. It panics without the fix. The first reproduction now passes.

**Cost.** None known.

**Attempts to break it.** An independent check inverted one bit at each of 30 places across the log of a running replica, both before and after it had a revocation. Each time there followed an import of the revocation, writes to the cancelled rows, `explain`, `verify` and an export. Nothing panicked or hung. The test panics with the fix undone.
