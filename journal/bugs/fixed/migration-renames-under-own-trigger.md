# migration-renames-under-own-trigger: a migration's RENAME silently changes the meaning of a trigger that the same migration has created

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [migration-rename-captures-name](migration-rename-captures-name.md), on real processes. That fix left it, and did not cause it.

**How it showed.** A migration adds a column, creates a trigger that runs `DELETE FROM users WHERE email IN (SELECT email FROM banned)`, and then renames `banned.email`. It is accepted, and the next ban deletes every user. The same statements, sent as SQL, keep the trigger's meaning. It is the same if the migration drops an older trigger and creates it again before the rename.

**Cause.** `RenameTrials` in internal/core/schema/original.go compares only the texts that existed before the migration.

**Fix.** Each text that a migration creates is compared with what it was just before the first `RENAME` that follows it (`refuseOwnCaptures` in internal/store/sandbox/define.go). If its meaning would change, the migration is refused.

**Test.** `TestAMigrationsRenameLetsNoNameInItsOwnTriggerFallToAnOuterQuery` in renames_test.go. `TestAMigrationMayCreateTextsAroundARenameThatSparesThem` guards against refusing too much.

**Cost.** Such a migration must create the text after the `RENAME`. The statements before that `RENAME` are compiled once more, and must be valid by themselves.

**Attempts to break it.** An independent check tried ten orders of triggers, views and renames, on real processes. One still deleted every user: [forward-view-hides-own-rename](forward-view-hides-own-rename.md). If the migration adds a column under the old name, the trigger reads that one, with no error. The other eight were refused or kept their meaning.
