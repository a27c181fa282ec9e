# promoted-writer-spends-granting-allowance: a promoted device's rows used up the allowance that it needed for enrolments

**Status:** fixed.

**Found by.** An independent check that attacked the first, partial fix of [promoted-writer-barred](promoted-writer-barred.md), which caused it.

**How it showed.** A member whom the founder had made a lead wrote 1 MB of rows. It could then enrol one member in place of two, though its first grant was untouched.

**Cause.** That fix charged rows to the higher grant, and only that one can make grants.

**Fix.** The whole fix of that bug needs no such choice, so a writer uses its oldest grant that suffices again.

**Test.** `TestAPromotedDeviceWritesRowsUnderItsOlderGrant` in internal/core/ledger/excuses_test.go fails with the partial fix.

**Cost.** None.

**Attempts to break it.** An independent check attacked the standby grants that replaced that fix: see [promoted-writer-barred](promoted-writer-barred.md). The allowances were not measured again.
