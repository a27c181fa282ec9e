# gorm-cannot-drop-column: GORM's `DropColumn` is refused, and its `TranslateError` translates nothing

**Status:** fixed.

**Found by.** An independent check of the connectors.

**How it showed.** `DropColumn` gets "crates__temp seems to be a copy of crates". A taken key is not `gorm.ErrDuplicatedKey` (P140). Nothing is lost.

**Cause.** GORM drops a column by copying the table, and dropping the original would discard what other devices are writing to it. It translates an error by the field `ExtendedCode` of that error's JSON.

**Fix.** The driver holds GORM's four statements back. If the copy only lacks a column, it drops that column in place, with the indexes on it. Otherwise it runs them, and they are refused as before.
The driver's errors for a taken key and a broken foreign key carry `ExtendedCode`.

**Cost.** In a transaction, an error in a `CREATE TABLE` whose name is in backquotes and ends in `__temp` comes with the next statement. The driver's errors for keys are wrapped, so they need `errors.As` and not a type assertion.

**Test.** drop_column_test.go in e2e/gorm.
