# first-count-still-wipes-note: a first count clears a first note that it has not seen

**Status:** fixed by [the standard raise](../../standard-raise.md), since no build writes under the earlier rules any more. What a release has already signed [keeps its meaning](../../../docs/upgrading.md), and the expected failure is gone. Until then the bug was open. Rules 3 fix it, and rules 2 keep it.

**Found by.** An independent check of the fixes to the screens, in a real browser.

**How it showed.** With flood-groups.sql, headquarters wrote a shelter's first note. An offline phone then tapped "4 arrived". After the sync the note was empty. It stays in the row's history, and its writer is told that it was overwritten.

**Cause.** The count needs a row of `reports`, an insert writes every column, and the later of two inserts wins. d1b82ab3 inserted the count and the empty note at once, and lost the same note. A first delivery does the same to an item's note, and so does a stranded insert that is moved to a row which the device lacks.

**Fix.** Under rules 3, a cell that an insert leaves at a first default of NULL or `''` is a [blank](../../blanks.md), and loses to any value of the row's other lives. That mends every app, and the stranded insert too.

**Test.** `TestAFirstCountKeepsAnUnseenNote`, in e2e/field. The tests in acceptance/rows/blanks_test.go, of which one holds rules 2 as they were, and `TestCrowdedHistoriesWithBlanks`, against the model.

**Cost.** Rules 2 are frozen, so a database keeps the flaw until its founders raise the rules. A writer cannot refuse there, since it has not seen the note. The note's writer is still told.

**What failed, and wrong guesses.** Three fixes looked for the cause in the app, which cannot make a row without giving every column. Having it enter the note again [beat newer notes](restored-note-beats-newer-note.md), which is worse.
A trigger cannot make the report with its shelter, since the two are in different partitions. Putting the count back in the insert loses as much, and brings back [a false conflict](false-counted-twice.md).

**Under rules 2 the note is now listed.** Its write is `stranded`, with the values that rules 3 would show, and to apply it writes those: `TestUnderRulesTwoAValueThatAnEmptyColumnClearsIsListed`.
A later write to the column ends the conflict, so no older note is put over a newer one that the settler has.

**What is still open.** The row shows no note until someone does that: `TestBugUnderRulesTwoAFirstCountClearsAnUnseenNote`, in internal/testing/acceptance/rows.

**Nothing is left to try.** The counter's tables lack the key, just as for any new row. So a refusal would be of every insert that leaves a column out. The note's writer has not seen the count either.
An insert that was dated back would lose to the note, but also to any earlier delete of its key, which strands the whole row. Notes in a table of their own would mend only this app, and ask as much of the founders as the raise does.

**An independent try at breaking it.** Fourteen stories, with REPLACE, deletes, revocations, constraints and a new column; replicas agreed, and each result was as documented. An insert's NULL still clears an unseen value in a UNIQUE column.

**An independent try at breaking it.** 165 random histories under rules 2, with conflicts applied or dismissed, and three inserts of one row; no later write raised a false conflict, but a cleared note hid a doubled count (cleared-note-masks-doubled-count).
