# fulltext-row-stops-every-replica: one row with millions of different words, under a full-text index, stops every replica that gets it

**Status:** fixed.

**Found by.** An independent check of the stated limits, at d1b82ab3.

**How it showed.** Eight offline members each filled one column of a row with 512 KiB of rare words. Every replica that got all eight ran out of memory in the fold, at every start.

**Cause.** FTS5 holds each different term of a row in memory, about 160 bytes each, for each index and each prefix length. The schema's budgets covered generated columns and ordinary indexes only.

**Fix.** A row has a budget of 256 MiB in each index (core/schema/fulltextsize.go). A row that is too short to pass it is indexed at once. A longer one is first indexed on trial, in an empty SQLite with bounded memory (store/wordroom).
A client's write that fails the trial is refused. The fold leaves such a row out of the index, and lists it, and searches of that index are refused until the row is shortened or deleted.
An index writes out a long row's terms before the next index takes its turn, and every connection that keeps an index has memory for the budget, so a large row can also be deleted.
Rows and hashes are unchanged, so no rules number is needed, and a stuck folder opens.

**Options that lost.**
- Indexing the first so many bytes of each column. A search would silently miss the rest.
- A bound on bytes alone. The worst case is 160 bytes of memory for each byte under `prefix = '2 3 4'`, so 2 MB of ordinary prose, which worked, would have been refused. Only SQLite's tokenizers know how many terms differ.
- A larger heap alone. Thirty-one prefixes over 4 MiB need gigabytes.

**Cost.** A member who can write the table can stop its searches, as it could by deleting the rows. A long row is tokenized twice. A connection that writes under a full-text index may use 448 MiB more.
In a schema with over four such indexes the budget is shared, down to 16 MiB at 64.

**Test.** `TestARowWithTooManyWordsStopsOnlyTheSearchesOfItsIndex` and `TestAClientMayWriteALongTextOnlyIfItsWordsFit` in internal/testing/acceptance/schemas.

**An independent try at breaking it.** 20 spellings of a search, malformed text under 33 sets of options, rows near the budget (in a browser too) and many indexes; the budget held, but a row's copies under 10 to 64 indexes still stop the fold, a row near the budget can be too slow to delete, and REPLACE can hide a left-out row from a search.
