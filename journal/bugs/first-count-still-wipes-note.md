# first-count-still-wipes-note: a first count clears a first note that it has not seen

**Status:** open.

**Found by.** An independent check of the fixes to the screens, in a real browser.

**How it showed.** With flood-groups.sql, headquarters wrote a shelter's first note. An offline phone then tapped "4 arrived". After the sync the note was empty. It stays in the row's history, and its writer is told that it was overwritten.

**Cause.** The count needs a row of `reports`, an insert writes every column, and the later of two inserts wins. d1b82ab3 inserted the count and the empty note at once, and lost the same note. A first delivery does the same to an item's note, and so does a stranded insert that is moved to a row which the device lacks.

**Tried.** Having the app enter the note again. That [beat newer notes](restored-note-beats-newer-note.md), which is worse, and was undone.

**Rejected.** A trigger that makes the report with its shelter: the two are in different partitions, and a transaction changes only one. Putting the count back in the insert: it loses as much, and brings back [a false conflict](false-counted-twice.md).

**Left to try.** Keeping notes in a table of their own, with a migration that founders run on existing databases. Or new rules, under which a column that an insert does not name loses to any written value.

**Test.** `TestBugAFirstCountClearsAnUnseenNote`, in e2e/field.
