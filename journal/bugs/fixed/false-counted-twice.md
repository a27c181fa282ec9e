# false-counted-twice: with groups, two first counts were called a conflict

**Status:** fixed.

**Found by.** An independent check of the screens, in a real browser.

**How it showed.** Two phones each made a shelter's first count, and one said "may be counted twice". A first count also cleared another phone's first note.

**Cause.** The first count was an insert of the shelter's report. A count in an insert may be a total, and an insert writes every column, the empty note too.

**Fix.** The app inserts the report with 0, and adds in a second operation. For the cleared note, see [first-count-still-wipes-note](first-count-still-wipes-note.md).

**Test.** `TestTwoFirstCountsAddUpWithoutAConflict`, in e2e/field.

**Cost.** One more operation for a first count. If it is stranded, there are two changes to move.

**Rejected.** Hiding the conflict in the app, since the console would still offer to discard the other count. Having the app enter a cleared note again was tried and undone, since it [beat newer notes](restored-note-beats-newer-note.md).

**An independent try at breaking it.** Opened the app offline after another device had saved a newer note, and made a first count beside a note written by SQL; the re-entered note beat the newer one, and the SQL note stayed cleared.
