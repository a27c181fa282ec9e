# dismissal-listed-as-change: a change that had been let go was listed as made again

**Status:** fixed.

**Found by.** An independent check of the screens, in a real browser.

**How it showed.** After "Let it go", the unsent changes and the list for a revocation both had a second "added 6".

**Cause.** A settlement's marker is a copy of the settled write, and the app described it as a write.

**Fix.** The one function that describes operations says that the change was let go, or moved. A lone marker with no amount may follow a move, so that is called a decision.

**Test.** `TestADismissalIsNotListedAsTheChangeThatItLetsGo`, in e2e/field.

**Cost.** None.

**An independent try at breaking it.** An insert, a subtraction, a note and a recount were let go offline; none was listed as made again, though the last two read only "Decided on an earlier change".
