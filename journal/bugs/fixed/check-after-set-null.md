# check-after-set-null: a row showed that broke a CHECK on a SET NULL column

**Status:** fixed.

**How it showed.** A `CHECK` in a later run of one text could read a column with `ON DELETE SET NULL`. A concurrent delete then cleared the column.

**Cause.** The two were compared only when the foreign key was bound.

**Fix.** They are compared when a `CHECK` is declared too.

**Test.** `TestACheckInALaterRunMayNotReadAColumnThatIsSetToNull` in migration_test.go. It fails without the fix, as the schema is accepted. The first
reproduction now passes.

**Cost.** Such a schema is now invalid.

**Attempts to break it.** An independent check tried the same rules with keys that are pending, and broke them:
[pending-key-splits](pending-key-splits.md).
