# Reading files as people save them

## The problem

The CSV import left all conversion to SQLite, and took the first line for the header. So `TRUE` in a `BOOLEAN` column was saved as text, which SQL reads as false.
Rows of commas became rows of NULLs, and rows that `ON CONFLICT IGNORE` dropped were counted as saved. The product's own export was refused if the table had a generated column.

We wrote two small files again in 119 ways in which spreadsheets and people save them, and imported each.

| | before | after |
| --- | --- | --- |
| the same rows as the clean file | 49 | 72 |
| other rows, with no warning | 6 | 0 |
| dates or booleans saved as text that SQL cannot read as such | 6 | 0 |
| ordinary forms that were refused | 13 | 2, both a column that the table lacks |

## The rule

A file is read in the one way that fits the table, or is refused with the line. The table supplies the evidence, so nothing is guessed from how often a character occurs.

| question | chosen | rejected |
| --- | --- | --- |
| the separator and the header | the pair that names most of the table's columns | counting separators, which a title or a decimal comma misleads. An option, which nobody knows to give before the first failure |
| `1,234` and `1.000` | one decimal mark for the file, and a comma only on evidence. `1.000` is refused for an integer, which SQLite would have read as 1 | taking semicolons to mean decimal commas, since many such files have points |
| other encodings | refused by name | converting them, since Windows-1252 cannot be told from its neighbours |
| spaces around a text | kept, with a note | trimming, which would change what an export had |
| a child before its parent | sorted by the keys in the file | trying the failed rows again until none passes, which is quadratic for a chain that is written backwards. Deferring the keys, which fails once a file takes two operations |
| updating | an `UPDATE` if the row differs, and an `INSERT` if it is absent | an upsert. That fails on a `NOT NULL` column which the file lacks, and rewrites equal rows, which would beat other devices' concurrent edits |

Updating is off by default. A key that is taken is more often a mistake than an edit, and a file may be older than the table.

`encoding/csv` was not used: it turns CR LF within a quoted field into LF, and does not say whether a field was quoted.

What remains unknowable: `1.234` in a `REAL` column of a file with no other sign of its decimal mark is read as SQL reads it. A last line that begins with "Total" is refused: a second set of 106 variants showed that a note alone let it into the table. Totals under another label that fit the columns are a row.

## Dumps

The first failure was `sqlite_sequence`, and we expected to skip that table and be done. A real dump also has children before their parents, a `UNIQUE` index after its rows, which a replica
refuses, `ANALYZE`, a full-text index written into `sqlite_schema`, and more rows than an operation holds. So the shell sorts a dump's statements. It does so only if every insert has nothing but literals, since
a script that calls `last_insert_rowid()` would mean something else in another order. A dump of 120,000 rows loaded in 23 seconds, on a busy machine.

## The export's temporary files

SQLite sorts a large index in the system's temporary folder, which our container lacks. `temp_store = MEMORY` would have held the whole index in memory. So the export has a small file system of its own, within the replica's folder.
