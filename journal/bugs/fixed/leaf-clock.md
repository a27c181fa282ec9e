# leaf-clock: a leaf whose clock was set back stopped relaying

**Status:** fixed.

**How it showed.** After its clock went back by an hour, a leaf listed nothing new.

**Cause.** The times of young operations were kept by the wall clock, so the latest seemed to be in the future.

**Fix.** They are kept as durations since the first, which follow the monotonic clock.

**Test.** `TestALeafWhoseClockIsSetBackGoesOnRelaying` in internal/sync/engine/leaf_test.go. It fails without the fix with "the leaf has held the write for ten
minutes, and has not listed it". It is the first reproduction, under a new name, and now passes.

**Cost.** None known.

**Attempts to break it.** An independent check ran the test's case with the clock set back by a second and by a year, and set forward by an hour. The leaf went on relaying.
