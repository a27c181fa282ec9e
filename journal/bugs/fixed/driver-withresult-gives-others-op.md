# driver-withresult-gives-others-op: a read replaced the result of `WithResult` with another caller's operation

**Status:** fixed.

**Found by.** An independent check of the clients, with the unchanged library.

**How it showed.** A write under such a context, another caller's write on the same pooled connection, and then a `SELECT` under the first context. The result named the other's operation.

**Cause.** The driver stored the session's last result after every statement.

**Fix.** It stores it only if the statement has committed something.

**Test.** `TestAReadLeavesTheResultOfTheCallersWrite` in sqldriver, which fails without the fix. The independent check's script passes.

**Cost.** None known.

**Attempts to break it.** An independent check followed a write with twelve kinds of statement and transaction on a shared connection, and ran eight callers on a pool of three. No result had another caller's operation; the commit of a transaction that only read empties it.
