# gorm-cannot-drop-column: GORM's `DropColumn` is refused, and its `TranslateError` translates nothing

**Status:** open.

**Found by.** An independent check of the connectors.

**How it showed.** `DropColumn` gets "crates__temp seems to be a copy of crates". A taken key is not `gorm.ErrDuplicatedKey` (P140). Nothing is lost.

**Cause.** GORM drops a column by copying the table, and dropping the original would discard what other devices are writing to it. It translates an error by the field `ExtendedCode` of that error's JSON.

**Fix.** None has been built.

**Left to try.** Having sqldriver's errors carry that field, and taking GORM's four statements for one `DROP COLUMN`.

**Cost.** None.

**Test.** `TestBugGORMCannotDropAColumn` in e2e/gorm is expected to fail. No test shows the translation.
