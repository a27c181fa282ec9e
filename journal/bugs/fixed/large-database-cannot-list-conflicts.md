# large-database-cannot-list-conflicts: the list of conflicts timed out in a large table

**Status:** fixed.

**Found by.** An independent check of large databases, on real processes.

**How it showed.** With 2.5 million rows, or after cascades had removed 790,000, every query of `tidewatch_conflicts` gave `timeout`.

**Cause.** Each query read every row's merge state, examined every row that did not show, and kept nothing.

**Fix.** The fold lists the keys that may have conflicts in `_tw_suspects`, so the other rows cost nothing: with 2.5 million the list takes under 0.1 s.
A key whose writes were all removed on purpose is remembered in memory, until something happens that could change that. With 790,000 removed rows, three queries timed out, the fourth answered, and later ones took 0.5 s.
Ties, purges and rehearsals now go through the suspects too, and a list takes one fork for all tables. Among 1,000 tables it takes under 0.4 s.
A row that was plainly removed, or has only been replaced, is [judged from its merge state](../../removed-on-purpose.md#rows-with-one-life), with none of its operations read.

**Test.** `TestListingConflictsReadsNoRowWithAPlainPast` and `TestListingConflictsAgainExaminesNoRemovedRowAgain`. `TestTheFirstListOfConflictsReadsNoWriteOfARemovedRow`, and those in soleremovals_test.go.

**Cost.** The tables have a new format, and are rebuilt once. The fold makes one more index entry for each row that is hidden, deleted or replaced, which was not timed. The memory is some 50 bytes for each removed row, once conflicts have been listed.

**What is left.** The first list still takes time for each removed row, though a sixth as much. A start, a change of verdicts or of the schema, or an adopted speculation forgets what was cleared.
A row whose key has been used again, or whose counter has been saved back, takes about 30 µs in every list, on up to eight cores.

**An independent try at breaking it.** Lists that were asked for at every step were compared with a replica that imported the story at once; they agreed. Size was not tried.
