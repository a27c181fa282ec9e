# raise-marks: after a raise of the rules, an old build could not write in a group

**Status:** fixed.

**How it showed.** A raise to a number that this build lacks marked four branches of a key that had five here. Every write in that group was refused by the parent rule.

**Cause.** The marks made cancelled operations heads. Those are exempt from the rule only below the raise, which an old build never names as a parent.

**Fix.** The ledger disregards the marks of such a raise. An upgrade already discards the checkpoint, and so takes them in.

**Test.** `TestAnOldBuildWritesOnAfterARaiseWithMarks` in internal/core/ledger/write_test.go. It fails without the fix with "has more than 4 branches in its past". The first reproduction now passes.

**Cost.** None known.

**Attempts to break it.** An independent check used a key with nine branches, with the raise before and after what it marks, and a crash and restarts. The old build wrote each time.
