# large-database-cannot-list-conflicts: the list of conflicts timed out in a large table

**Status:** open.

**Found by.** An independent check of large databases, on real processes.

**How it showed.** With 2.5 million rows, or after cascades had removed 790,000, every query of `tidewatch_conflicts` gave `timeout`.

**Cause.** Each query read every row's merge state, examined every row that did not show, and kept nothing.

**Fix.** In part. The fold lists the keys that may have conflicts in `_tw_suspects`, so the other rows cost nothing: with 2.5 million the list takes under 0.1 s.
A key whose writes were all removed on purpose is remembered in memory, until something happens that could change that. With 790,000 removed rows, three queries timed out, the fourth answered, and later ones took 0.5 s.
Ties, purges and rehearsals now go through the suspects too, and a list takes one fork for all tables. Among 1,000 tables it takes under 0.4 s.

**Test.** `TestListingConflictsReadsNoRowWithAPlainPast` and `TestListingConflictsAgainExaminesNoRemovedRowAgain`. `TestBugTheFirstListOfConflictsExaminesNoRemovedRow` shows the rest.

**Cost.** The tables have a new format, and are rebuilt once. The fold makes one more index entry for each row that is hidden, deleted or replaced, which was not timed. The memory is some 50 bytes for each removed row, once conflicts have been listed.

**What is left.** After 300,000 removals the first list took 3.3 s on a busy machine, against a bar of 1 s. It makes about 255 allocations for each row.
A start, a change of verdicts or of the schema, or an adopted speculation forgets what was cleared. A merge forgets only its own group now. It used to forget all, so that a busy hub's list might never have got further. To examine a removed row takes 30 µs, where [the looser rule](../removed-on-purpose.md) took 13.
Rows that show and have been replaced, reused or saved back are examined by every list. To free the list from a query's 10 s would break P45. Left to try: review suspects in the background, and save the result with the tables.

**An independent try at breaking it.** Lists that were asked for at every step were compared with a replica that imported the story at once; they agreed. Size was not tried.
