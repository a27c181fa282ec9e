# reordered-view-swaps-new-view: a new view gives values under the wrong names if the view whose `*` it takes is reordered concurrently

**Status:** open.

**Found by.** A tester who attacked the fix of [reordered-view-swaps-values](reordered-view-swaps-values.md), on real processes. That fix records it as a cost, and did not cause it: an earlier build does the same.

**How it showed.** One founder creates `named (a, b) AS SELECT * FROM base`, while another changes `base` from `SELECT a, b` to `SELECT b, a`. After the merge `named.a` has the values of `b`, with no error. So it is with `SELECT a, b FROM t UNION SELECT * FROM base`. A view that names the columns answers rightly. No stored row changes. SQLite gives the same answer if the two changes are made in turn, but here neither founder has seen the other's, and a trigger that does the same is made to fail.

**Cause.** `sidesOfEdit` in internal/store/sandbox/respelt.go gives each side of the trial its own order of columns only for a trigger.

**What was tried.** No fix was built, for lack of time. Only reasoned: do so for a view too, if it has a list of column names or a compound query.

**Test.** `TestBugANewViewDoesNotSwapTheColumnsOfAReorderedView` in bug_schema_texts_test.go, which is expected to fail.
