# script-last-insert-rowid-is-zero: `last_insert_rowid()` silently gave 0 in the statement after an insert

**Status:** fixed.

**Found by.** An independent check of the operator's tools, on real processes.

**How it showed.** A script for `tidewatch sql` inserted a task, and then a note with `last_insert_rowid()`. The note was saved with the task 0. `changes()` was 0 too.

**Cause.** Each statement is a request of its own, and a request began as a new connection does.

**Fix.** A request or a query that belongs to no session refuses both functions until it has written, and says to use one transaction or `RETURNING`.

**Test.** `TestARequestDoesNotGuessAtWhatAnEarlierOneDid` in sqlite_test.go, which fails without the fix. The independent check's script now gets the refusal.

**Cost.** Such a script must use `BEGIN` and `COMMIT`. `total_changes()` is refused in any such request.

**Attempts to break it.** An independent check tried upserts, schema changes and several statements in a request, and got the right value or the refusal. But in a trigger, `changes()` after a statement that changed nothing is now refused, or is still the client's count (`trigger-changes-is-outer-count`), and `total_changes()` still gives 0.
