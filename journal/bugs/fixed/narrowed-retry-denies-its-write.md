# narrowed-retry-denies-its-write: a restored device that had left a group said that a saved write there had written nothing

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [restore-forgets-request-ids](restore-forgets-request-ids.md), on real processes. That fix missed this case.

**How it showed.** The retry ran on no rows, and kept that answer once the write was back. After a drop of the group it ran afresh too.

**Cause.** A remembered answer went before a receipt, and a drop kept no receipts.

**Fix.** A receipt goes before an answer that wrote nothing. A drop keeps the group's fetched receipts in the file `requests.dropped`.

**Test.** `TestAFetchedWritesAnswerOutlastsAnIdleRetryAndADrop`.

**Cost.** 48 bytes for each such receipt. A device that has never fetched the write still cannot know of it.

**Attempts to break it.** An independent check reran the reproduction on real processes, which held, and retried dozens of requests of two groups with one dropped, before and after restores. Each got its first operation and count.
