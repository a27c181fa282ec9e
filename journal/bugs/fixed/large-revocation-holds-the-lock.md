# large-revocation-holds-the-lock: a revocation of millions of operations, and its dry run, stopped all writes for seconds

**Status:** fixed.

**Found by.** An independent check of every job at 12 million changes.

**How it showed.** The dry run of a revocation that would cancel 2.26 million operations held every write for 6.6 s. The revocation did so two or three times on each hub.

**Cause.** The budget that sends a change of verdicts to a copy counted grants, and not the operations that a walk judges.

**Fix.** A walk is charged one grant's work for each eight operations, so a change of over about 130,000 verdicts is worked out on a copy. That covers withdrawals, recuts and suspensions too. With 6 million operations, the longest write during a dry run that cancels 1.13 million fell from 2.3 and 2.7 s to 0.37 s, in one run on a busy machine.

**Test.** `TestARevocationThatCancelsVeryManyOperationsIsWorkedOutAside` in internal/core/ledger.

**Cost.** Such a change takes a copy of the ledger's state, after a first try of up to 130,000 steps.
