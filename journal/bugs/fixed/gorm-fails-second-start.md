# gorm-fails-second-start: GORM's unchanged `AutoMigrate` fails at the second start if a column is `decimal(10,2)`

**Status:** fixed.

**Found by.** An independent check of the connectors.

**How it showed.** The second migration was refused with "products__temp seems to be a copy of products". With `real` it passed (P140).

**Cause.** GORM's parser of `sqlite_master` reads the type as `decimal(10`, and compares that length with the field's 64 bits. So it copies the table at every start, on plain SQLite too. Here dropping the original is refused, since that would discard what other devices are writing to it.

**Fix.** `sqlite_master` spells a type that has two sizes with a space, as `decimal (10,2)`, so GORM sees no length and no change. The pragmas still give the type as it was declared, which other tools compare letter for letter.

**Rejected.** Taking a transaction that copies, drops and renames for no change. It would have to compare every row, and a mistake there would discard a table.

**Cost.** None. Two related faults [were fixed later](gorm-cannot-drop-column.md).

**Test.** `TestAnUnchangedDecimalColumnPassesTheSecondMigration` in e2e/gorm.

**An independent try at breaking it.** sqlite_master and table_info for a table with sized types and a default that looks like one; both were right. GORM itself was not run.
