# reloaded-thread-stalls-inserts: entering one row again at the end of a reloaded chain held up every write for seconds

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [revived-parent-makes-row-inherit](revived-parent-makes-row-inherit.md), on real processes. That fix had caused it.

**How it showed.** One device deleted a chain of 10,000 rows and loaded it again. Another entered one old row at its end, which took 2 to 3 s, where it had taken 0.01 s.

**Cause.** The writer of a cause climbed through every ancestor that showed and that another author had entered again.

**Fix.** It asks about such ancestors only up to 32 levels above the row. Hidden ones are still followed to any height.

**Test.** `TestWorkingOutACauseDoesNotClimbAWholeChainThatShows`, in internal/store/tables.

**Cost.** A row can inherit after the revocation of a thief who had entered more than 32 of its ancestors again. Nothing is lost.

**Attempts to break it.** An independent check reran the case: 0.02 s. After six reloads of 1,000 rows by two devices in turn, one row takes 0.07 s.
