# lists-hide-missing-groups: `devices`, `log` and `conflicts` did not say which groups they may lack

**Status:** fixed.

**Found by.** An independent check of the commands.

**How it showed.** A device that left a group out, or had not synced it, said "There are no conflicts" and nothing more.

**Cause.** Only `sql` printed an answer's coverage.

**Fix.** The three commands end with the same notes, on standard error.

**Cost.** One more query for each.

**Test.** `TestListsSayWhichGroupsTheyMayLack` in internal/cli.
