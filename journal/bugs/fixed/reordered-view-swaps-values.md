# reordered-view-swaps-values: a new trigger wrote values to the wrong columns if a view's columns were reordered concurrently

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [edited-view-fails-new-trigger](edited-view-fails-new-trigger.md), on real processes. That fix caused it.

**How it showed.** One founder created a trigger that runs `INSERT INTO pairs SELECT * FROM base`, while another reordered the columns of `base`. After the merge the trigger silently swapped the values. It used to fail.

**Cause.** The trial of an edit gave the view's columns the old order on both sides.

**Fix.** For a trigger, a view that is only reordered has each side's own order (`sidesOfEdit` in internal/store/sandbox/respelt.go). A trigger that takes the columns by position then fails, and one that names them works. If the view gains or loses a column, such an insert does not compile.

**Test.** `TestANewTriggerFailsIfItTakesReorderedColumnsByPosition` in underlying_test.go.

**Cost.** A trigger that writes to the reordered view may fail too, even if it names the columns. A new view that selects `*` still follows the new order, also under a list of column names or in a `UNION`.

**Attempts to break it.** An independent check tried new views over the reordered one, on real processes. One that names the columns is right. One that takes `*` by position swaps them, as before the fix: [reordered-view-swaps-new-view](reordered-view-swaps-new-view.md).
