# shared-save-ends-row-for-good: a row that was entered again in the same save as a cascade lost its counts and children, even if the delete was cancelled

**Status:** fixed.

**Found by.** An independent check of the merge rules, on real processes.

**How it showed.** One client of a member's device deleted a shelter, which cascaded to a stock row with a count of 100 and a note. Another entered that row again under another shelter, with 5.
The founder concurrently dropped the policy that allowed the delete. The shelter came back, but in a third of the tries the row had 5 and no note, where it should have had 105 and its note.

**Cause.** Causes are worked out from the tables, which do not show staged writes. Where a staged write had removed the row, the insert got a cause that always holds.
That is right within one transaction. Two transactions that only share an fsync can have different verdicts.

**Fix.** `Stamp` reports when a staged write may bear on why a row was absent. Such a transaction stages nothing, goes back to the front of the queue, and runs again as the first of the next save.
Its cause is then exactly what it would be if the two had been sent one after the other.

**Test.** `TestARowEnteredAgainBesideACascadeIsWholeOnceThatIsCancelled` in internal/node/write_test.go. Without the fix each case fails with "once the cascade is cancelled, the count and the notes are [[5 0]]".

**Cost.** Such a transaction runs twice and waits for one more fsync, as do those behind it. That is an insert of a row which is hidden, or of a used key whose row or parent an earlier write of the same save has changed.
The operations of one transaction that also changes the schema still take one another for granted. Only a sole founder can write one.

**Attempts to break it.** An independent check raced 45 cascades of two levels against inserts of their rows, beside five busy clients, with and without groups, request ids and slow statements. Once the deletes were cancelled every row had its whole count, and no transaction had counted twice.
