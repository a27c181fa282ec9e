# applied-count-wipes-later-addition: applying a conflict about a count erased later additions

**Status:** fixed.

**Found by.** An independent check of settlements, on real processes.

**How it showed.** A total of 400 was entered again, and an offline phone added 7. A coordinator applied the conflict, and every replica showed 400 (P151). A thief's later addition that the coordinator held outlasted the thief.

**Cause.** The settlement was an ordinary recount, at its own time, of all that its device held.

**Fix.** The recount has the time of the write that it settles, and only that write's amount. It needs no new rule.
To recount to 0 just before the write was weighed. But a revocation can move the write to an earlier time, and the count would then be 0.

**Test.** `TestAnAppliedCountKeepsTheLaterAdditionsTheirAuthors`.

**Cost.** The recount is dated as the settled write. If that write has its time from a clock that was ahead, later writes share that time, and the settlement is refused.
An addition with the very same millisecond in the order of writes is still replaced, if the settler lacks it and it is the shallower.

**An independent try at breaking it.** Over 300 recounts in random histories; on the new build each gave the value that the list had promised, and the released build agreed on the rows.
