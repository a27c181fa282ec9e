# late-unique-disables-policy: a later UNIQUE silently disabled a policy

**Status:** fixed.

**How it showed.** A new `UNIQUE` tied a column that a policy was `FOR UPDATE OF` to another. The policy then allowed nothing, and the database's printed schema
did not load.

**Cause.** That a policy lists whole cells was checked only when the policy was made.

**Fix.** A text that adds a `UNIQUE` is checked for it at its end, so it may replace the policy too. The error names the columns to list. Two concurrent changes
can still have this effect, which forbids writes and loses none.

**Test.** `TestANewUniqueMayNotLeaveAPolicyWithPartOfACell` in migration_test.go. It fails without the fix, as the index is accepted. The first reproduction now
passes.

**Cost.** Such a change is now invalid.

**Attempts to break it.** An independent check made the `UNIQUE` and the policy concurrently. Both are accepted, so the policy then allows no
update until it is replaced. `migrate` refused the schema that this gave: [merged-schema-cannot-be-given-back](merged-schema-cannot-be-given-back.md).
