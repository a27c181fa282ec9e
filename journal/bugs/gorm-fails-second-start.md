# gorm-fails-second-start: GORM's unchanged `AutoMigrate` fails at the second start if a column is `decimal(10,2)`

**Status:** open.

**Found by.** An independent check of the connectors.

**How it showed.** The second migration was refused with "products__temp seems to be a copy of products". With `real` it passes, and so it does on plain SQLite (P140). `Migrator().DropColumn` is refused likewise, and with `TranslateError` a taken key is not `gorm.ErrDuplicatedKey`.

**Cause.** By reading, GORM's parser of `sqlite_master` stops at the comma, so the type seems changed, and GORM copies the table. `refuseCopy` in internal/store/sandbox/define.go refuses to drop the original, since that would discard what other devices are writing to it.

**Fix.** None has been built. Left to try: take a transaction that copies, drops and renames for no change, if the definition and the rows come out the same.

**Test.** `TestBugAnUnchangedDecimalColumnFailsTheSecondMigration` in e2e/gorm/bug_second_start_test.go is expected to fail.
