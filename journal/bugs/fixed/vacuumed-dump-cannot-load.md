# vacuumed-dump-cannot-load: the dump of a vacuumed database with a full-text index fails

**Status:** fixed.

**Found by.** An independent try at breaking the fix of [dump-drops-content-table](dump-drops-content-table.md).

**How it showed.** The index's own tables were loaded as the user's, and its name was then taken (P166).

**Cause.** They were recognised only after the index, which a `VACUUM` puts last.

**Fix.** The indexes are collected first.

**Cost.** None.

**Test.** cli/testdata/dump.txtar.

**An independent try at breaking it.** With two indexes, statistics, a name with an accent and a space, and a row that looks like a definition; all loaded. An index with an apostrophe in its name was refused, as before.
