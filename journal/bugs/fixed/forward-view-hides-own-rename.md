# forward-view-hides-own-rename: a migration's second RENAME silently changes the meaning of its own trigger, if that reads a view which is created later

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [migration-renames-under-own-trigger](migration-renames-under-own-trigger.md), on real processes. That fix left it, and did not cause it: an earlier build does the same.

**How it showed.** A migration creates a trigger on a third table that runs `DELETE FROM users WHERE email IN (SELECT email FROM whole)`, renames some other column, creates `whole` as `SELECT * FROM banned`, and then renames `banned.email`. It is accepted, and the trigger deletes every user. If the view comes first, or the first rename is left out, the migration is refused. So are the same statements as SQL, and so was a variant with the trigger on `banned` itself.

**Cause.** A text was compared with only one earlier state: the migration's start, or else the first `RENAME` after its creation. A name that got its meaning later had none to keep. A new table, a new column or another `RENAME` hid the harm as the view did, also in an older trigger.

**Fix.** Every `RENAME` is checked by itself. Each text that may name what it renames is compared with what it was just before it (`checkRenames` in internal/store/sandbox/define.go).

**Test.** `TestAMigrationsSecondRenameLetsNoNameInItsOwnTriggerFallToAnOuterQuery` and `TestARenameIsCheckedWhicheverStatementGaveTheNameItsMeaning` in renames_test.go. `TestTheCheckOfEachRenameSparesSoundMigrations` guards against refusing too much.

**Cost.** If the schema has a view or a trigger, the founder's device compiles the start of a migration once more for each `RENAME`: 100 of them under 400 views took 12 s on a busy machine. That start no longer has to be valid by itself.

**Attempts to break it.** An independent check compared this build with the one before on about 165 random histories by one founder, and on migrations with chains, swaps and reversals of renames. No sound migration was newly refused, and no answer differed.
