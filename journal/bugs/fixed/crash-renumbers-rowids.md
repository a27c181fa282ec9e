# crash-renumbers-rowids: a crash gives the latest rows of an indexed table other rowids

**Status:** fixed.

**Found by.** A reading of the documents against the requirements.

**How it showed.** In a table with a text key and a full-text index, a saved row had the `rowid` 1 before a crash, and -1 after it. A rowid that an app has kept then names no row, or another (P3, P15).

**Cause.** No operation carries [that number](../../local-rowids.md). The writer hands its numbers to the fold in memory, so the rows that are folded again after a crash are numbered as if they had come from a peer.

**Fix.** An advance that gives any local rowid saves the tables before it shows them. Saving the writer's numbers in the journal was weighed, but the numbers of peers' rows depend on how their operations were batched, and would still have changed.

**Test.** `TestACrashRenumbersNoRow`.

**Cost.** Only for a save that inserts into such a table. With 30,000 rows, on a machine with a load of over 100, one writer's median insert took 6.4 and 8.6 ms, where it had taken 1.0 and 1.4.
32 writers made about 1,480 inserts a second, where they had made 2,060.

The numbers are still no part of the log. So they change if the tables cannot be saved before a crash, or must be rebuilt. A write that a crash left saved but unanswered is numbered like a peer's, though its retry repeats what `RETURNING` gave.

**An independent try at breaking it.** Six kills after local and peers' inserts, changes of key and REPLACE; no rowid changed.
