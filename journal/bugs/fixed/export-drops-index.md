# export-drops-index: one row made the export to SQLite do without an index

**Status:** fixed.

**How it showed.** The export is promised to have the tables "with their indexes". Since the fix of [export-fails](export-fails.md) it named, and left out, any index whose expression failed on some row. The document had been changed to say so.

**Cause.** A plain SQLite cannot compute such an index for that row.

**Fix.** The export finds the rows on which the expression fails, and gives the index a condition that leaves out just those. A replica's own index has no value for them either. So the file has every index that the replica has.
`tidewatch_omitted` still has the definition as it was written.

**Test.** `TestTheExportKeepsAnIndexThatFailsOnSomeRows` in fold_test.go. Without the fix the file has none of its three indexes.

**Cost.** The export reads the table again for each such expression, and the index's definition lists those rows' keys. SQLite does not use such a partial index for a query, just as a replica does not use one on a function that can fail.

**Attempts to break it.** An independent check exported 3,000 rows, half of them failing, with keys that were REAL, BLOB, and 900 bytes of `NOCASE` text. Each file passed SQLite's integrity check, and its index had just the other 1,500. The last took 6.5 s on a busy machine.
