# dropped-column-shifts-values: a new trigger wrote values to the wrong columns if a column of its table was replaced concurrently

**Status:** fixed.

**Found by.** The author of the fix of [reordered-view-swaps-new-view](reordered-view-swaps-new-view.md), who tried the same with a table. No fix caused it.

**How it showed.** One founder creates a trigger that runs `INSERT INTO pairs VALUES (new.a, new.b)`, while another drops `pairs.a` and adds `pairs.c`, as one does to change a column's type. After the merge the trigger silently wrote the value of `a` into `b`. So it was with `INSERT … SELECT *` from such a table, and with a view that lists its column names.

**Cause.** A text was checked only against the columns that it names.

**Fix.** If a column is dropped concurrently with a text's creation, SQLite compiles the text in its author's schema with one more column in that table (internal/core/schema/position.go). A text that then no longer compiles takes the columns by position, and fails with "could not be respelt".

**Test.** `TestANewTextFailsIfItTakesAConcurrentlyDroppedColumnByPosition` in underlying_test.go.

**Cost.** Such a text must be created again, also if the last column is replaced by one just like it. The check goes by counts, so it missed what [position-escapes-check](position-escapes-check.md) describes.

**Attempts to break it.** An independent check made 13 sound views and triggers, with `*`, compounds and ordinals, while another founder dropped a column. All did as before the fix, and an insert by position failed.
