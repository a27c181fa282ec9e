# revocation-undoes-applied-count: revoking a thief takes out an amount that was applied over a recount

**Status:** open.

**Found by.** An independent try at breaking the fix of [applied-recount-wipes-returned-addition](applied-recount-wipes-returned-addition.md), on real processes. d1b82ab3 does the same.

**How it showed.** A thief deleted a count of 100, which stranded an addition of 5. The row was typed in again and recounted to 100, and the 5 was applied, which gave 105.
After the thief's revocation the row had 100, and nothing was listed (P149). Likewise an applied count of 50 went back to the 100 that it was applied over.

**Cause.** A write that is back in its row has its own time, which is before the recount, and its application then writes no counter.

**Fix.** None was tried, for lack of time. Left to try: list the returned write as stranded, with its amounts, if a recount that its application had seen follows it.

**Test.** `TestBugARevocationUndoesAnAdditionThatWasAppliedOverARecount`, in internal/testing/acceptance/rows, is expected to fail.
