# csv-update-undoes-unseen-edit: an import that updates one column undoes another device's edit of another

**Status:** fixed.

**Found by.** An independent check of the operator's tools.

**How it showed.** A phone closed a shelter offline. A file that only corrected the shelter's name then opened it again, and no conflict was listed (P165).

**Cause.** The import's `UPDATE` named every column of the file, and a named column is written even if it keeps its value.

**Fix.** The import's statements *reconcile*: the sandbox leaves out each column that already has its value. Columns that a constraint joins are still written together.

**Rejected.** A statement for each column would fire the triggers several times, and show them rows that are in neither the table nor the file.

**Cost.** None.

**Test.** `TestAnUpdateKeepsAnUnseenEditOfAColumnThatItDoesNotChange` in internal/transfer.

**An independent try at breaking it.** An unseen edit of eleven kinds of column; ten were kept, and one that a CHECK joins to the changed column was overwritten, as the fix says.
