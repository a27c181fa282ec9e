# history-says-nulled-value-won: a row's history marked as the column's value a reference that reads NULL

**Status:** fixed.

**Found by.** An independent check of the clients and the apps, on real processes.

**How it showed.** The parent of an `ON DELETE SET NULL` reference was deleted. The column read NULL, and `/v1/history` still gave the reference `won`.

**Cause.** The history asked which write wins the cell, and not whether the fold shows NULL in its place.

**Fix.** It asks both.

**Test.** `TestAReferenceThatReadsNullHasNotWon`.

**Cost.** None.

**Attempts to break it.** An independent check compared the history with the row after each of a series of writes, with a key of two columns, two references to one table, a dropped column, and a parent that was entered again. They agreed.
