# split-row-keeps-one-source: two rows that were once one lose the counts of one, if two devices later move them to one key

**Status:** open.

**Found by.** A tester of the fix of [two-same-moves-double-counters](two-same-moves-double-counters.md), which caused it, on real processes.

**How it showed.** Two devices that are apart move one row to two different keys. They meet, and the two rows grow to 41 and 140. Apart again, each moves one of them to the same key. That has 41, where it had 181 before that fix. The later writer is told.

**Cause.** A row keeps its source through any number of moves, so both rows have one source for good.

**What was tried.** A row was given a new source if it had been written since its last move. That was built, and gave 181. But if one device adds 1 to a moved row of 40, and both then make the same change of key, it gives 81, where 41 is right.
The mover would have to know that another row has its source, and nothing indexes rows by that.

That fix stays, since the old bug needed only one race and told nobody, and this one needs two on one row.

**Test.** `TestBugTwoRowsThatWereOnceOneAreTakenForOneMove` in bug_split_row_test.go, which is expected to fail.
