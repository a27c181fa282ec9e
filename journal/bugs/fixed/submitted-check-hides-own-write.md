# submitted-check-hides-own-write: submitting a proposal hid a row that had been written since its drafting

**Status:** fixed.

**Found by.** An independent check of recent fixes, on real processes.

**How it showed.** A proposal tightened a `CHECK`. A row that fails it was then inserted on the same device. The dry run had no warning, the proposal was saved, and the row was hidden.

**Cause.** A schema change was put to the rows only when it was drafted, though the documents say that it is refused while a row fails it.

**Fix.** The dry run and the submission put it to the rows again, for a `CHECK`, a `UNIQUE` and an expression that could fail. The dry run warns, and the submission is refused unless it is forced. It holds the write lock meanwhile.

**Test.** `TestAProposalIsVettedAgainstRowsThatWereWrittenSinceItsDrafting` in migration_test.go.

**Cost.** Local writes wait for a scan of the table, and the submission waits for an open transaction that has written. A device that follows only some groups checks the rows that it has. A row that arrives from a peer during the check merges as a concurrent write.

**Attempts to break it.** An independent check tried unique indexes, a new unique column, an overflow, a generated column and a rename with the `CHECK`. Each warned, was refused, and could be forced. A device that follows only some groups says nothing: see [narrow-submit-hides-rows](narrow-submit-hides-rows.md).
