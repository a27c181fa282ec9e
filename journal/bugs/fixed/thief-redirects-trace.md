# thief-redirects-trace: a thief with a copy of a key could have `keep_through` keep its work, and cancel the owner's

**Status:** fixed.

**How it showed.** A steward's device wrote in the south. A thief with the same key wrote in the north, and the device received that. The device then wrote in the root. Keeping through that last write kept the thief's, with no warning, and cancelled the one in the south if the thief had left it out.

**Cause.** The writer took any operation of its key's that had come from a peer for its own from before a restore, and traced the one that claimed the latest time.

**Fix.** A device that has written since it started traces its own last write. After a start it traces an operation from a peer only if that leads back to its own last write (`lastWritten` in ledger/traces.go). What remains is in [broken-trace-cancels-work](broken-trace-cancels-work.md).

**Test.** `TestAThiefCannotRedirectTheTraceOfADeviceThatGoesOnWriting` in internal/core/ledger/revoke_test.go fails without the fix with "cancelled: [5], want [6]". `TestADeviceThatIsRestoredFromAnOldCopyTracesItsLaterWork` holds the honest case.

**Cost.** The first write after a restore from an old copy reads all of the key's operations.

**Attempts to break it.** An independent check broke it with a thief who forks the key: see [thief-lures-writer-off-its-branch](thief-lures-writer-off-its-branch.md).
