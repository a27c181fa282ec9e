# migration-swaps-view-columns: a migration that swapped two names silently changed what a view reads

**Status:** fixed.

**Found by.** An independent check suspected it, and a test confirmed it.

**How it showed.** With `v AS SELECT a FROM t`, one migration swapped the names of `a` and `b`. The view then gave the other column's values. In SQLite it keeps its column.

**Cause.** A migration's `RENAME` rewrites no text, and only `UPDATE OF` was checked after one.

**Fix.** A text is also checked if a migration gives one of its names to another thing that existed before (`hasMissed` in internal/core/schema/original.go). A device refuses to draft a migration after which a text would fail the check, and says what to do.

**Test.** `TestAMigrationThatSwapsNamesChangesNoView` in renames_test.go, and `TestATextThatAMigrationsRenameHasMissedIsMisspelt` in internal/store/sandbox.

**Cost.** Such a migration must create the text again, or its renames be sent as SQL. That now also holds for one that renames a column in `UPDATE OF`, which used to be accepted and leave the trigger refusing every update. A text still follows its name to a thing that the migration itself makes, or that a later migration gives the name.

**Attempts to break it.** An independent check sent ten kinds of rename both as migrations and as SQL. Swaps of columns and of tables are refused. But a migration was accepted, and changed a text's meaning, where the old name fell to another table's column or to an alias, as it did before the fix.
