# position-escapes-check: a new text could take another column by position after a concurrent change, if it does not depend on the count of columns

**Status:** fixed.

**Found by.** The author of the fixes of [reordered-view-swaps-new-view](reordered-view-swaps-new-view.md) and [dropped-column-shifts-values](dropped-column-shifts-values.md). They left it, and did not cause it.

**How it showed.** One founder creates `v AS SELECT * FROM base ORDER BY 1 LIMIT 1`, while another changes `base` from `SELECT a, b` to `SELECT b, a, id`. After the merge `v` sorts by `b`, with no error. A trigger that runs `INSERT INTO spares SELECT * FROM twins` likewise shifts its values if a different column is dropped from each table. SQLite does the same if the changes are made in turn.

**Cause.** The trial of an edited view has each side's own order only if the view has the same columns as before. That of a dropped column asks only whether the text depends on a count of columns, and here both tables lose one. A column that was added concurrently had no trial at all, though it shifts whatever follows a `*`.

**Fix.** A text can take a column by position in three ways, and each is checked (internal/core/schema/position.go, and `keepsPlaces` in internal/store/sandbox/respelt.go).

- It may depend on a count of columns. Each table or edited view that has gained or lost one is now widened by itself, and the text must still compile. Only those that had the same columns and have changed alike are widened together.
- It may sort or group a `*` by a number. It then fails unless each table and view that it reads is unchanged in that many first columns.
- It may number the columns of a full-text index, or take its `*`. It then fails if an edit of the index has moved one.

**Test.** `TestANewViewSortsByTheColumnThatItsAuthorNumbered` and `TestANewTextFailsIfAConcurrentChangePutsAnotherColumnInAPlaceThatItUses` in underlying_test.go.

**Cost.** Some sound texts fail too, and must be created again. One is a copy by position between two tables with different columns, if both gain or lose the same one. Another has a `*` and an unrelated `ORDER BY 1`. A text whose count a concurrent `ADD COLUMN` has broken no longer recovers when the other table gains that column later. All of this needs two founders who change the schema concurrently.

**Attempts to break it.** An independent check merged 27 new views and triggers with ten concurrent changes, in both orders and with a restart, on this build and the one before. The replicas always agreed, and the only new failures were texts with a `*` and a number in `ORDER BY`. Two things remain. Tables that change alike are trusted even where their stars are offset, so `SELECT *, 0 FROM t UNION ALL SELECT 0, * FROM h` shifts: see [offset-stars-shift-values](offset-stars-shift-values.md). And once one `ADD COLUMN` was concurrent with 200 migrations that each made a view with a `*`, the next schema change took 3.8 s and not 0.14 s, and a start 7 s and not 3 s, in one run on a busy machine.
