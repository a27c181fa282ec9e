# replay-invents-overwrite: once a row is deleted, a replay tells the winner of a clash that it was overwritten

**Status:** open in three cases, and fixed for a later delete, cascade or insert.

**Found by.** An independent check of the change stream, on real processes.

**How it showed.** Two devices inserted one key, the later under a parent that had been deleted meanwhile. After the row was deleted, a replay told the winner that it had lost, and no longer told the loser (P54).

**Cause.** `meet` in internal/watch/reinserted.go asks the present tables which of two lives shows. They answer only while the row shows.

**Fix.** In part. `LivesAt` in internal/store/tables/pastlives.go judges the lives as of the later arrival. If a write that bears on the row has come since, it folds just the earlier such writes into blank tables.

**Test.** `TestAReplayTellsOfTheSameClashWhateverCameLater` in internal/testing/acceptance/rows/replayed_clash_test.go. Four of its five cases fail without the fix.

**Cost.** A stream that is behind reads the history of the row and of its parents for each clash of two lives, unless both show.

**What is still open.** The present tables still decide in three cases. The first has a test, `TestBugAReplayForgetsAClashOnceItsTableIsDropped`, which is expected to fail. The others are from reading.

- The table has been dropped, and its rows' histories with it. Left to try: a whole past view.
- The hidden life has since come to show beside the other. Two lives that both show are the usual clash, and are spared the reading, since two devices that load one file make thousands.
- Over 10,000 writes bear on the row, or a cause of rules 1 does. Without that bound, each small insert of a liar's would cost every stream a long history. Left to try, for both: fold only the writes to constrained columns, once for all the rows of an operation.
