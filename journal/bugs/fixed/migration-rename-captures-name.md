# migration-rename-captures-name: after a migration's RENAME, a name in a trigger or a view silently meant something else

**Status:** fixed.

**Found by.** An independent check that attacked the fixes to schema changes, on real processes. The fix of [migration-swaps-view-columns](migration-swaps-view-columns.md) had left it.

**How it showed.** A trigger ran `DELETE FROM users WHERE email IN (SELECT email FROM banned)`. A migration renamed `banned.email`, so the inner name fell to the outer table, and the next ban deleted every user. A name could also fall to an alias, or to another table of a join.

**Cause.** A migration's `RENAME` rewrites no text, and a text was checked only if a column of the same table had taken the name.

**Fix.** Before a device drafts a migration, SQLite compiles each text that may name something renamed, under the old names and under the new. If both compile and the programs differ, the migration is refused (`refuseCaptures` in internal/store/sandbox/define.go).

**Test.** `TestAMigrationsRenameLetsNoNameFallToSomethingElse` in renames_test.go.

**Cost.** Such a migration must create the text again, or its renames be sent as SQL. A text that no longer compiles is accepted as before, and fails when it is used. A later change can give its name a new meaning, as in SQLite.

**Attempts to break it.** An independent check tried 20 migrations on real processes. Captures through a `SELECT *` view and a full-text index were refused. One in a trigger that the migration itself creates was not: [migration-renames-under-own-trigger](migration-renames-under-own-trigger.md). Of seven harmless migrations one is now refused, which renames a table and its column and leaves a view under the old names.
