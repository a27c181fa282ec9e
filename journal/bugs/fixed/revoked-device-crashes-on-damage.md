# revoked-device-crashes-on-damage: one flipped bit ended a revoked device's process

**Status:** fixed.

**Found by.** An independent check of damage, on real processes.

**How it showed.** `serve` ended with "index out of range" on a device whose latest writes were cancelled, once `ops.log` or `ops.index` had decayed.

**Cause.** An operation that cannot be read has no `Uses`, and the count of stranded writes for the alerts took the first.

**Fix.** `Op.FirstUse` gives no grant for such an operation. The maker of alerts now passes the log's error on, so the repair begins.

**Test.** The calls "status revoked" and "start revoked" of `TestNoFailedOrInterruptedReadCausesAPanicOrAWrongAnswer`, in internal/node. See [failed-reads.md](../../failed-reads.md).

**Cost.** None.

**An independent try at breaking it.** Only a neighbour: damaged a running revoker's log or indexes 12 times, then revoked, explained and listed; no panic in 48 calls.
