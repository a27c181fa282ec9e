# deferred-parent-locks-commit: a commit blames another device for a parent that never existed

**Status:** fixed.

**Found by.** An independent check of the fix of [commit-misses-arrived-cascade](commit-misses-arrived-cascade.md), which caused it, on real processes.

**How it showed.** Under a deferred key, a transaction loads cards and deletes those whose board does not exist. If anything arrives meanwhile, `COMMIT` fails with "database is locked".

**Cause.** The insert of a deleted card is saved for its counts. The commit took its missing parent for one that a cascade had removed.

**Fix.** It asks that only of the references that the transaction leaves in place, whose parents it has read.

**Test.** `TestATransactionIsNotRefusedForAParentThatItNoLongerPointsAt` in intent_test.go.

**Cost.** None is known.

**Attempts to break it.** An independent check ran 717 random open transactions with savepoints and dangling references, while a cascade or an unrelated write arrived. None was refused after an unrelated write, and each that committed left its rows as it had seen them.
