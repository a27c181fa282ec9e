# console-says-saved-writes-nothing: the console said "Saved" of a statement that it took for a retry, and wrote nothing

**Status:** fixed.

**Found by.** An independent check of the clients and streams, on real processes.

**How it showed.** In the SQL box, `SET closed = 1` was saved and its answer lost. `SET closed = 0` followed. Any time later, `SET closed = 1` said "Saved: 1 row", and the value stayed 0.

**Cause.** The page kept the request id of an unanswered write, by its text, for as long as it was open.

**Fix.** The SQL box says when it has sent an earlier id, that nothing more may have been written, and how to write anew. At first a form also forgot its unanswered ids after any success, which caused [console-retry-adds-twice](console-retry-adds-twice.md) and was undone.

**Test.** `TestTheSQLBoxWritesAgainWhatLostItsAnswerBeforeAnotherWrite` and `TestTheSQLBoxSaysWhenItRepeatsAnEarlierTry`, in e2e/console.

**Cost.** The user must read that notice, and run the statement once more.

**Attempts to break it.** An independent check lost the answer to `SET n = n + 5`, ran a statement that wrote no row, and ran the first again: it said "Saved" and added 5 a second time, which the build before the fix did not. With a failing statement in between, it was saved once and said so.
