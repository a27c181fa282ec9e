# reordered-view-swaps-new-view: a new view gives values under the wrong names if the view whose `*` it takes is reordered concurrently

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [reordered-view-swaps-values](reordered-view-swaps-values.md), on real processes. That fix records it as a cost, and did not cause it: an earlier build does the same.

**How it showed.** One founder creates `named (a, b) AS SELECT * FROM base`, while another changes `base` from `SELECT a, b` to `SELECT b, a`. After the merge `named.a` has the values of `b`, with no error. So it is with `SELECT a, b FROM t UNION SELECT * FROM base`. A view that names the columns answers rightly. No stored row changes. SQLite gives the same answer if the two changes are made in turn, but here neither founder has seen the other's, and a trigger that does the same is made to fail.

**Cause.** `sidesOfEdit` in internal/store/sandbox/respelt.go gave each side of the trial its own order of columns only for a trigger, so that a plain `SELECT *` view could follow the new order.

**Fix.** A view has each side's own order too, and the trial selects its columns by name (`resultsByName`). So a view that passes the columns on under their names works, and one that takes them by position in any way fails with "could not be respelt".

**Test.** `TestANewViewDoesNotSwapTheColumnsOfAReorderedView` and `TestANewViewFailsOnlyIfItTakesReorderedColumnsByPosition` in underlying_test.go.

**Cost.** A new view that takes the reordered `*` where SQLite has to store the rows, as under `DISTINCT`, fails too, though its answer would be right.

**Attempts to break it.** An independent check tried 16 new views, with joins, unions, common table expressions and odd or repeated column names, against concurrent edits of the view below. Those that took reordered columns by position failed, and the replicas agreed. A `*` with `GROUP BY` or a window function fails needlessly, as the cost says.
