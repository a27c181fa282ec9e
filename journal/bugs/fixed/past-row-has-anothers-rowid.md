# past-row-has-anothers-rowid: in one past view, a look-up by key gives a row another row's `rowid`

**Status:** fixed.

**Found by.** An independent check of histories and past views, at d1b82ab3.

**How it showed.** The same query gave -1, and then -3.

**Cause.** A look-up by key folded the one row into blank tables, which numbered it afresh.

**Fix.** A query that names a device's own rowid gets the whole view.

**Cost.** Such a query is slower.

**Test.** `TestARowHasOneRowIDInAPastView` in internal/testing/acceptance/schemas.

**An independent try at breaking it.** Five other spellings and places of the rowid, each in a fresh view; the look-up agreed with the whole view.
