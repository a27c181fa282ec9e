# replay-invents-overwrite: once a row is deleted, a replay tells the winner of a clash that it was overwritten

**Status:** open.

**Found by.** An independent check of the change stream, on real processes.

**How it showed.** Two devices inserted one key, the later under a parent that had been deleted meanwhile. After the row was deleted, a replay told the winner that it had lost, and no longer told the loser (P54).

**Cause.** `meet` in internal/watch/reinserted.go asks the present tables which of two lives shows. They answer only while the row shows.

**Fix.** None has been built. Left to try: judge the two lives as of the later arrival.

**Test.** `TestBugAReplayTellsOfTheSameClashWhateverCameLater` in internal/testing/acceptance/rows/replayed_clash_test.go is expected to fail.
