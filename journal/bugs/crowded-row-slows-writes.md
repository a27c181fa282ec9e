# crowded-row-slows-writes: a liar who has inserted one row tens of thousands of times slows every write with a few more

**Status:** open.

**Found by.** A tester with crafted operations, on real processes.

**How it showed.** A member with an allowance of 4 MB inserts one row of 8 counters 40,000 times, each with another source, and then 20 more times a second. Honest writes to another row take half a second, on a busy machine.
With 400,000 inserts they took 6 s. Inserts with ends do nearly as well, and did before there were sources. It ends with the revocation.

**Cause.** Such an insert can change which earlier ones count, so the fold totals each counter again from the row's history. A sponsor's share counts rows, and not that work.
The fix of [same-move-doubles-counters](same-move-doubles-counters.md) added the way in by sources.

**What was tried.** The repeated inserts are now found once for the row, and no longer once for each counter. That was built, and lowers only the constant. In one rerun of the smaller case, on a quieter machine, honest writes took 3 ms and the replica still used half a core.
An index of each source's first insert would close one way in, and leave the other. The cure is to charge the share for the history that a change makes the fold read. That was not built.

**Test.** `TestBugOneInsertReadsAllOfACrowdedRow` in internal/core/merge, which is expected to fail.
