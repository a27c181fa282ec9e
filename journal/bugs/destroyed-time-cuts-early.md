# destroyed-time-cuts-early: if damage has destroyed the time at which a write was received, revoking by a later time cancels it

**Status:** open.

**How it showed.** Two bad bits hit the last write before a theft. After the repair, a revocation by the time of the theft would cancel that write too. It warned that it might.

**Cause.** The damaged frame had the only copy of that time, and no peer knows it. The write gets the time of the next sound frame.

**What was tried.** [lost-time-cancels-honest-work](lost-time-cancels-honest-work.md) works the time out after one bad bit, and warns otherwise. To take the earlier neighbour's time would keep a thief's write instead. A second copy of every time would mend it, and was not built. `keep_through` gives the right cut.

**Test.** `TestBugARevocationByTimeCancelsAWriteWhoseTimeIsDestroyed` in bug_destroyed_time_cuts_early_test.go is expected to fail.
