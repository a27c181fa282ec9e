# forward-view-hides-own-rename: a migration's second RENAME silently changes the meaning of its own trigger, if that reads a view which is created later

**Status:** open.

**Found by.** A tester who attacked the fix of [migration-renames-under-own-trigger](migration-renames-under-own-trigger.md), on real processes. That fix left it, and did not cause it: an earlier build does the same.

**How it showed.** A migration creates a trigger on a third table that runs `DELETE FROM users WHERE email IN (SELECT email FROM whole)`, renames some other column, creates `whole` as `SELECT * FROM banned`, and then renames `banned.email`. It is accepted, and the trigger deletes every user. If the view comes first, or the first rename is left out, the migration is refused. So are the same statements as SQL, and so was a variant with the trigger on `banned` itself.

**Cause.** From that fix's description, not traced: `refuseOwnCaptures` in internal/store/sandbox/define.go compares a text only with what it was just before the first `RENAME` that follows it. There the trigger does not compile yet, so it has no meaning to keep.

**What was tried.** No fix was built, for lack of time. Only reasoned: compare the text at the first `RENAME` before which it compiles.

**Test.** `TestBugAMigrationsSecondRenameLetsNoNameInItsOwnTriggerFallToAnOuterQuery` in bug_schema_texts_test.go, which is expected to fail.
