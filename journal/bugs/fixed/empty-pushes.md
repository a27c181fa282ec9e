# empty-pushes: one frame of empty pushes made 278,528 orphans

**Status:** fixed.

**How it showed.** A stranger pushed an empty record for one entry again and again. One frame took 61 MB.

**Cause.** An empty record used none of the push allowance, always counted as near the head, and made a new arrival each time.

**Fix.** Pushes must be for ascending entries, so each entry has at most one. A record counts as at least 128 bytes in the test of a link's memory.

**Test.** `TestEmptyPushesKeepToTheQuotaOnOrphans` in internal/sync/engine/quota_test.go. It fails without the fix with "one frame from a stranger left 278528
orphans". It is the first reproduction, under a new name, and now passes.

**Cost.** The protocol has one more rule, which an honest sender kept already.

**Attempts to break it.** An independent check ran a liar that pushes an empty record for each of 4,096 entries in order, or 100,000 for one, and comes back under other keys: see [the sieges](../../sieges.md). The quota on orphans held.
