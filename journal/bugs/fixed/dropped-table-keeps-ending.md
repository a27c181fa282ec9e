# dropped-table-keeps-ending: a past view of a dropped table leaves out counts that nothing ends

**Status:** fixed.

**How it showed.** A row has two counters, and an insert that ends an addition to one of them while its cause holds. The table is dropped. A past view in which the cause does not hold showed 2 for that counter, and not 3.

**Cause.** The rows of a dropped table are not told that a cause has changed, but are reconsidered when a view has the table again. A write to the other counter had meanwhile made the row note that nothing was ended,
so that reconsidering it seemed to change nothing.

**Fix.** A row notes how far its endings reach only when it looks at all its counters.

**Test.** `TestAPastViewOfADroppedTableCountsWhatACauseNoLongerEnds` in internal/store/tables/causes_test.go. It fails without the fix with "2 2" for "2 3".

**Cost.** None known.

**Attempts to break it.** An independent check read how past views and causes meet, and found nothing. The [histories with groups](../../stamps-and-theft.md#groups) take past views, but drop no table, so no new attack on this case was run.
