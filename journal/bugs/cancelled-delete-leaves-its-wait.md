# cancelled-delete-leaves-its-wait: a second deletion inherits the wait of a first that was cancelled

**Status:** open.

**Found by** reading, with [second-delete-inherits-wait](second-delete-inherits-wait.md), and reproduced through the Go library.

**How it shows.** A thief deletes a row, and a device begins its wait. While that device is away, the thief is revoked and the row is deleted again. The device erases the row's values when the first wait ends, so undoing the second deletion in time may not bring them back (P179).

**Cause.** The row returns and goes within one backlog, with no new write of the handle.

**Tried.** Ending a wait at any new write of the handle, which fixes only the case with a write. Beginning every wait afresh at each revocation was rejected, since a large network would never erase anything.

**Left to try.** Having a census report the last write of any kind to the rows that have named a value, in place of the last write of its handle.

**Test.** `TestBugASecondDeletionInheritsTheWaitOfACancelledOne`, in internal/testing/acceptance/values.
