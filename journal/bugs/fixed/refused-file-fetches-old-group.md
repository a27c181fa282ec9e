# refused-file-fetches-old-group: an import that refused a group's operations counted as fetching that group

**Status:** fixed.

**Found by.** An independent check of earlier fixes, on real processes.

**How it showed.** A founder had one of the south's five rows, from a writer that had left the south out. It imported a file that was made for another device's holdings, whose only operation was refused for a missing parent. A revocation then went through with no warning, and cancelled four settled rows.

**Cause.** The fix of [imported-founder-blocked-by-empty-group](imported-founder-blocked-by-empty-group.md) let a later file bring such a group, and `noteImported` in internal/node/fill.go counted the operations that were refused.

**Fix.** A file of which anything was refused neither fetches a group nor says that one is empty.

**Test.** `TestAFileWhoseOperationsAreRefusedFetchesNoGroup` in drop_test.go fails without the fix, since the revocation goes through.

**Cost.** Availability: one refused operation keeps a file from vouching for any of its groups, so a sync or another file is needed.

**Attempts to break it.** An independent check reran the first case, and the revocation was refused. A file for another's holdings of which nothing is refused still let it cancel settled rows: [others-file-fetches-old-group](others-file-fetches-old-group.md).
