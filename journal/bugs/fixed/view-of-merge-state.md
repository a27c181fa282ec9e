# view-of-merge-state: a view of a view of tidewatch_author failed

**Status:** fixed.

**How it showed.** It failed with the internal error "the state did not come from Flush". And a past view of the table `tasks` was refused because
such a view was called `task`.

**Cause.** Whether a query needs the merge state was guessed from substrings of its text, one view deep.

**Fix.** Nothing is guessed. A query that asks for the merge state of a snapshot that lacks it fails with a mark, and is run again on a flushed one.
In a past view that becomes the refusal.

**Test.** `TestViewsMayAskWhoWroteARow` in sqlite_test.go. Without the fix it fails with that message. The first reproduction now passes.

**Cost.** Such a query is begun twice.

**Attempts to break it.** An independent check ran three levels of views with a common table expression, which works.
