# migration-renames-under-own-trigger: a migration's RENAME silently changes the meaning of a trigger that the same migration has created

**Status:** open.

**Found by.** A tester who attacked the fix of [migration-rename-captures-name](migration-rename-captures-name.md), on real processes. That fix left it, and did not cause it.

**How it showed.** A migration adds a column, creates a trigger that runs `DELETE FROM users WHERE email IN (SELECT email FROM banned)`, and then renames `banned.email`. It is accepted, and the next ban deletes every user. The same statements, sent as SQL, keep the trigger's meaning. It is the same if the migration drops an older trigger and creates it again before the rename.

**Cause.** `RenameTrials` in internal/core/schema/original.go compares only the texts that existed before the migration.

**What was tried.** Nothing was built, for lack of time. Refusing a `RENAME` of something that an earlier `CREATE` of the same migration may name might cure it. That was only reasoned.

**Test.** `TestBugAMigrationsRenameLetsNoNameInItsOwnTriggerFallToAnOuterQuery` in bug_schema_texts_test.go. It fails with `got [], want [["ann"]]`.
