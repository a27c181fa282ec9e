# false-counted-twice: with groups, two first counts were called a conflict, and one wiped a first note

**Status:** fixed.

**Found by.** An independent check of the screens, in a real browser.

**How it showed.** Two phones each made a shelter's first count, and one said "may be counted twice". A first count also cleared another phone's first note.

**Cause.** The first count was an insert of the shelter's report. A count in an insert may be a total, and an insert writes every column, the empty note too.

**Fix.** The app inserts the report with 0, and adds in a second operation. No insert can leave the note alone. So when the app hears that its note has lost to an insert with an empty note, and nobody has written a later note, it enters the note again.

**Test.** `TestTwoFirstCountsAddUpWithoutAConflictAndKeepAFirstNote` and `TestTheAppRestoresANoteThatAnothersFirstCountHasCleared`, in e2e/field.

**Cost.** One more operation for a first count. The note is missing until its writer's app is open and has the other insert. Inserting each report with its shelter avoids both.

**Rejected.** Hiding the conflict in the app, since the console would still offer to discard the other count. The first attempt at restoring took a row's history to be oldest first, and so restored nothing.
