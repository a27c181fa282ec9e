# broken-dump-loads-nothing: a dump that ends in `ROLLBACK` loads nothing, and says nothing

**Status:** fixed.

**Found by.** An independent check of the operator's tools.

**How it showed.** sqlite3 ends a damaged database's dump so, and the command exited 0. Also, with two tables named `é` and `É`, the first got its columns swapped.

**Cause.** The rollback was obeyed as any other. Names were put in capitals beyond ASCII.

**Fix.** Such a dump is an error that names the cause. Names are compared as SQLite does.

**Cost.** None.

**Test.** cli/testdata/dump.txtar.

**An independent try at breaking it.** The real dump of a database with an overwritten page, and a dump with no COMMIT; both failed with the reason. Tables named `é` and `É` loaded rightly.
