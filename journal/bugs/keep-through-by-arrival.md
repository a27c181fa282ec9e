# keep-through-by-arrival: in a group with no named operation, `keep_through` goes by arrival, which may not be the order of writing

**Status:** open.

**How it showed.** A steward wrote in the north and then in the root. The revoker's replica got the two in the other order. Keeping through the second cancelled the first. A thief who holds the named operation back gets its own work kept in the same way.

**Cause.** Nothing that is signed orders a group's operation before one in the root or in another group.

**Fix.** None; three were worked through on paper. The author's clock is the thief's to choose. A refusal lets a thief block this kind of cut, by writing in a group that has no honest operation to name. Having each operation name its author's last one in every other partition would settle it, but tells each group about the others. The answer warns, naming an operation in each group is exact, and a withdrawal brings the work back.

**Test.** `TestBugKeepingThroughAnOperationKeepsEarlierWorkThatArrivedLater` in internal/core/ledger/bug_keep_through_by_arrival_test.go, which is expected to fail.

**Cost.** None known.

**Attempts to break it.** None yet.
