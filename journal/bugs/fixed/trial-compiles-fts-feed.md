# trial-compiles-fts-feed: after concurrent renames, a table with a full-text trigger refused inserts

**Status:** fixed.

**Found by.** An independent check of recent fixes, on real processes.

**How it showed.** A table had the usual trigger that feeds an FTS5 index. Two founders each renamed an indexed column, and inserts then failed with "could not be respelt".

**Cause.** A replica leaves such statements out of a trigger, but the check compiled them, and their lists of columns do not follow a rename. The fix of [respelling-misses-filter](respelling-misses-filter.md) brought this.

**Fix.** The check leaves them out too.

**Test.** `TestATriggerThatFeedsAFullTextIndexOutlivesConcurrentRenames` in renames_test.go.

**Cost.** None.

**Attempts to break it.** An independent check fed the index by insert, update, delete and replace, under quoted names, and renamed two columns and the table concurrently. It held in both orders, after a kill.
