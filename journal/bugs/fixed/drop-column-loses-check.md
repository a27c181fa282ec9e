# drop-column-loses-check: dropping a column silently removed a CHECK on another

**Status:** fixed.

**How it showed.** A founder reworded a `CHECK` so that it no longer read a column, and dropped that. The whole `CHECK` went.

**Cause.** The drop was allowed by the last wording, and the `CHECK` was removed if any wording read the column.

**Fix.** The `CHECK` stays while its last wording can be computed, and loses only the wordings that cannot. It remembers that it was reworded, so it does not
vouch for the JSON in older rows.

**Test.** `TestACheckOutlivesAColumnThatItNoLongerReads` in migration_test.go. It fails without the fix, as the forbidden row is accepted.
`TestARewordedCheckDoesNotVouchForJSON` holds the last point. The first reproduction now passes.

**Cost.** Validity has changed for such a schema.

**Attempts to break it.** An independent check only read it, and found nothing. A neighbouring case broke:
[tightened-check-shows-failing-rows](tightened-check-shows-failing-rows.md).
