# many-grants: with 1.8 million live grants a start takes 6 to 10 s

**Status:** open.

**How it showed.** `go test ./internal/testing/hostile -run none -bench 'Attacks/^grants_to_itself$' -benchtime 1x` gave 7.0 s for a write during the revocation, and 6.3 s for a start. Only a key with no allowance can make so many.

**Cause.** The ledger unmade each cancelled grant under the step's lock, and a start reads every live one.

**Fix.** The wait of writes is mended, and the start is not. A barrier whose forecast makes or unmakes more than 16,384 grants is worked out on a copy of the authority's state, off the lock (`ledger/speculate.go`, `authority/assume.go`). When the barrier is staged, the copy takes in what has been saved meanwhile and replaces the original. That holds for a revocation, a withdrawal, a suspension and a late mark, from a peer, a file or this device, and for the dry run. The plan passes over a thief's own grants by the operation, and the list of members for choosing peers follows on another goroutine. What is left under the lock is copying the state, and one pass over the ids of the revoked key's grants. As for rows, a backlog of barriers is taken in batches with no copy, and so is the dry run of a plan of several revocations, but for its last.

With the command above, on an idle machine of 32 cores, the longest wait of a write during the revocation was 9.7 to 10.1 s in three runs before, and 0.44 to 0.62 s in three after. That is about the bar of 500 ms, and not safely below it. A start took 7.5 to 9.6 s in both. While the grants arrive, a write still waits up to about a second.

A start still reads every live grant, until the thief is revoked. One cure was built, measured and dropped. The checkpoint listed the operations none of whose grants had been used, with a short hash of each key in them, and a start left those unread until something asked about one of their keys or grants. That passed the test below and eight random histories, and opening a ledger with 450,000 grants fell from 0.7 s of processor time to 2 ms. But it failed in three ways. The thief's first call then took 0.8 s, which would be under the step's lock, and is worse than a slow start. A thief who used one grant of each operation, for 110 more operations, brought the start back to 0.6 s. And the node's list of members still read every grant. A cure needs the grants on disk, indexed by key and by id, with changes that can be undone. That was not built, and nothing shows it to be impossible.

Opening a ledger with 450,000 grants still takes 0.7 s on one processor. Five sixths of that is filling the tables in memory, and an eighth is decoding, so reading less would not be enough.

**Test.** `TestBugAStartReadsNoMoreForMoreGrants` in internal/core/ledger/bug_many_grants_test.go is expected to fail. It counts the bytes that are read, which grow tenfold with ten times the grants. The mended part is held by `TestSavingARevocationTakesNoMoreForMoreGrants` in speculate_test.go there, by `TestVerdictsThatAreWorkedOutOnACopyAgreeWithTheModel` in random_test.go, and by `TestABarrierThatChangesManyGrantsIsWorkedOutOnACopy` in internal/node/speculation_test.go.

**Cost.** The authority's state is in memory twice while such a barrier is worked out.

**Attempts to break it.** An independent check took out the use of the copy, and saw the first and the last of those three tests fail. Ledgers with and without copies were compared after every operation of 400 random histories, with aborts and with offers that came true late or never. Verdicts, marks, accounts and heads were compared, and a false mark was found, which is fixed as [copy-keeps-false-mark](fixed/copy-keeps-false-mark.md).
