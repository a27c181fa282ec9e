# explain-blames-excused-barrier: an explanation blames a policy change that a standby grant satisfies

**Status:** fixed.

**Found by.** An independent check that attacked the fixes to revocations and to [promoted-writer-barred](promoted-writer-barred.md), on real processes.

**How it showed.** A member who was also a lead wrote offline. One change asked for a lead, and another added a check that the write failed. The explanation blamed the first.

**Cause.** The fix of promoted-writer-barred caused it. The explanation went by the grants that the write uses, without its standbys.

**Fix.** The explanation asks the function that gives the verdict.

**Test.** `TestAnExplanationBlamesNoChangeThatAStandbyGrantSatisfies` in internal/core/ledger/excuses_test.go fails without the fix.

**Cost.** To explain a barred write reads it.

**Attempts to break it.** An independent check made three policy changes in every order, with two kinds of bar. The founder, and the writer after a restart, blamed the right one each time.
