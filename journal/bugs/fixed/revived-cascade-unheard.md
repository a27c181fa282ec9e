# revived-cascade-unheard: a writer is not told when a revived delete makes a retyped row leave its addition out

**Status:** fixed.

**How it showed.** An independent check attacked [retype-recounts-unheard](retype-recounts-unheard.md). A volunteer receives a retyped row while the delete in its cause is cancelled, so her addition counts. The revocation is withdrawn, and the stock goes from 527 to 20.
A stream that resumes from before the withdrawal has no `overwritten` line. A replay from the start has it.

**Cause.** After a change of verdicts, the watch read the log again only if a rejudged operation wrote a watched row or `UNIQUE` value. The delete writes the row's parent.

**Fix.** If the watch has counts that a cause could leave out, it reads the log again when the verdict changes on an operation in a cause, and tells of the inserts whose causes mention that. It does the same when an operation comes that such a cause awaits.
A resumed watch learns what causes mention at its first change of verdicts, or when the tables say that a cause mentions an operation which it has yet to take.

**Test.** `TestAWriterHearsThatARevivedCascadeHasLeftItsAdditionOut` and `TestAWriterHearsThatACauseHoldsOnceItsOperationHasCome` in retyping_test.go. The first fails without the fix with "she is told of 0 deliveries, and has lost 1".

**Cost.** A change stream of a device that has lately counted in a table with a foreign key or a `UNIQUE` reads the log from its oldest watched write once after it resumes, at the first change of verdicts or operation that a cause mentions.

**Attempts to break it.** An independent check resumed a stream between the withdrawal and the arrival of the awaited operation, and it was told nothing: the watch looked for what is awaited only at a barrier. It now goes by the last position that any cause mentions. The second test resumes there too. Nobody has attacked that change.
