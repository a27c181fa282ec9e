# keep-through-by-arrival: in a group with no named operation, `keep_through` went by arrival, which may not be the order of writing

**Status:** fixed.

**How it showed.** A steward wrote in the north and then in the root. The revoker's replica got the two in the other order. Keeping through the second cancelled the first. A thief who holds the named operation back gets its own work kept in the same way.

**Cause.** Nothing that was signed ordered a group's operation before one in the root or in another group.

**Fix.** A writer that moves to another partition signs a 16-byte hash of its last operation, which is called a trace (`ledger/traces.go`). The cut keeps what prev links and traces lead to from the named operations. Holding operations back or back-dating them adds nothing to that. A trace is no parent and bears on no verdict, and means nothing to those who lack the operation. If one leads to an operation that has not arrived, or if a cancelled operation claims to be earlier, the answer warns of just that. The second can be honest: a device that drops a group forgets its last work there. The author's clock was rejected as the thief's to choose, and a refusal since a thief could bring it about.

**Test.** `TestKeepingThroughAnOperationGoesByTheOrderOfWritingAndNotOfArrival` in internal/core/ledger/revoke_test.go. Without the fix it cancels the honest work that came late, and keeps the thief's that came early. The first reproduction signed the steward's operations by hand, with no trace, which is now just what a thief who back-dates would do. So its history is written here by an honest device.

**Cost.** The format of operations changes: one that follows its author's last into another partition has 16 more bytes, which no allowance counts. Members of a group can tell that an author has written elsewhere in between. Such a cut reads all of the key's operations.

**Attempts to break it.** An independent check took it out, and saw the test fail in both directions. A thief with a copy of the key could choose what was kept, if the owner's device went on writing, which is fixed as [thief-redirects-trace](thief-redirects-trace.md). The two cases that only warned are refused since [broken-trace-cancels-work](broken-trace-cancels-work.md). What a trace shows to other groups was only reasoned about. It names no group, but like a mark it lets a reader test a guess at the whole operation, which takes knowing its parents.
