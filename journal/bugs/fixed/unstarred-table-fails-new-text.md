# unstarred-table-fails-new-text: a sound new trigger failed if a table that no `*` stood for was made anew concurrently

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [table-under-star-view-hides-edit](table-under-star-view-hides-edit.md), on real processes. That fix caused it.

**How it showed.** `v` is `SELECT t.* FROM t JOIN u …`, or has `EXISTS (SELECT * FROM u)`. One founder created a trigger that reads `v`, while another dropped `u` and created it again. The trigger then refused every write with "could not be respelt", though no column of `u` could reach it.

**Cause.** One `*` anywhere in a view put all that the view names under it.

**Fix.** A name is left out if it stands only as a source that no `*` covers, or as a qualifier (`mayBeStarred` in internal/core/schema/scope.go). The `*` of `EXISTS (SELECT *` covers nothing. A name in any other place still counts.

**Test.** `TestOnlyWhatAStarStandsForLiesUnderIt` in underlying_test.go.

**Cost.** The scopes of each view with a `*` are worked out at each schema change. Another subquery's `*` still counts, even if its columns go no further.

**Attempts to break it.** An independent check put a table under a `*` in 25 ways, with quoted names, aliases, parentheses, compounds and windows, and made it anew without a column that a new trigger named. The trigger failed clearly each time, in both orders.
