# revived-cascade-unheard: a writer is not told when a revived delete makes a retyped row leave its addition out

**Status:** open.

**How it showed.** A reviewer attacked [retype-recounts-unheard](retype-recounts-unheard.md). A volunteer receives a retyped row while the delete in its cause is cancelled, so her addition counts. The revocation is withdrawn, and the stock goes from 527 to 20.
A stream that resumes from before the withdrawal has no `overwritten` line. A replay from the start has it.

**Cause.** After a change of verdicts, the watch reads the log again only if a rejudged operation writes a watched row or `UNIQUE` value. The delete writes the row's parent.

**What was tried.** Nothing was built. A resumed watch has read only this device's operations, so it does not know which others are in causes. It would have to read the log from its oldest write at every change of verdicts, and tell of inserts whose causes name a rejudged operation.

**Test.** `TestBugAWriterDoesNotHearThatARevivedCascadeHasLeftItsAdditionOut` in bug_revived_cascade_unheard_test.go, which is expected to fail.
