# console-retry-adds-twice: the SQL box saved a retry twice if another statement had succeeded in between

**Status:** fixed.

**Found by.** An independent check that attacked the fixes to the clients, on real processes.

**How it showed.** `SET n = n + 5` was saved and its answer lost. A statement that wrote no row followed. The first was run again, the page said "Saved: 1 row", and n was 10.

**Cause.** The fix of [console-says-saved-writes-nothing](console-says-saved-writes-nothing.md) forgot every unanswered request id after any success.

**Fix.** An id is kept until its own statement has been answered. The page cannot tell a retry from a new write with the same text, so it takes the choice that writes nothing twice, and says so.

**Test.** `TestTheSQLBoxSavesARetryOnceWhateverRanInBetween`, in e2e/console.

**Cost.** A statement that lost its answer must be run twice more to be written anew, as the page says.

**Attempts to break it.** An independent check lost the answers of two statements, one of them twice, ran a query and failing statements, and left the SQL page and came back. Each was saved once.
