# cancelled-delete-leaves-its-wait: a second deletion inherits the wait of a first that was cancelled

**Status:** fixed.

**Found by** reading, with [second-delete-inherits-wait](second-delete-inherits-wait.md), and reproduced through the Go library.

**How it shows.** A thief deletes a row, and a device begins its wait. While that device is away, the thief is revoked and the row is deleted again. The device erases the row's values when the first wait ends, so undoing the second deletion in time may not bring them back (P179).

**Cause.** The row returns and goes within one backlog, with no new write of the handle.

**Tried.** Ending a wait at any new write of the handle, which fixes only the case with a write. Beginning every wait afresh at each revocation was rejected, since a large network would never erase anything.

**Fix.** Each sweep asks the ledger which operations have had another verdict since the last sweep, even if the verdict has changed back. A value's wait begins again if one of those bears on a row that has held its handle: a write to that row, to its parents, or to a rival for a unique value.
That holds in a group that the device has left too. If a drop or a repair has rewritten the log since the last sweep, every wait begins again.

**Test.** `TestASecondDeletionDoesNotInheritTheWaitOfACancelledOne` and `TestAChangeOfVerdictsEndsOnlyTheWaitsOnWhichItBears`, in internal/testing/acceptance/values.

**Cost.** While a value waits, each new revocation or change of policy costs one past view of the ledger. A drop or a repair puts off the pending erasures by up to one wait.

**What failed.** A first form ran inside each census, and began every wait again after any error. A status that ran out of time would have done that, so the check moved to the sweep, which just tries again.
