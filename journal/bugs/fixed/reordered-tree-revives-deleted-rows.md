# reordered-tree-revives-deleted-rows: a row under ancestors that had changed places gets its old counts and children back

**Status:** fixed.

**Found by.** An independent check that ran random histories against SQLite, on one real process.

**How it showed.** Folder a was made under b and moved to the top, and b was moved under a. A folder x, with a count of 40 and a file, was moved from a to b. Then a was deleted, and x was entered again with 1.
It showed 41 and the deleted file. With a thief's delete in place of the honest one, a like history lost the count and the file for good.

**Cause.** The fix of [deep-tree-row-inherits](deep-tree-row-inherits.md) gave all the rows of a cycle one condition. But former parents count as edges too, each under its own guard, so rows that reach each other need not hide each other.

**Fix.** Each ancestor has its own condition, which is the least fixed point of the rule for one row. A worklist finds it. A condition starts as false and only gains what the rule gives, so it never holds when it should not.
A row is worked out four times at most, and again if that may make its condition hold now.

**Test.** `TestARowUnderAReorderedTreeInheritsNothing` and `TestARowUnderAReorderedTreeComesBackFromAThiefsCascade` in retyping_test.go. Without the fix they give 41 for 1, and no file.
`TestRowsThatCascadesRemovedAreEnteredAgainAsInSQLite` in internal/testing/scenario is a seeded search, which failed 5 of its first 12 seeds.

**Cost.** Rows in a cycle take more than one pass. Causes that were signed before the fix stay as they are.

**Attempts to break it.** An independent check ran some 260 random histories of moves, cycles, deletes and thefts on three real processes, with groups and kills, against SQLite without the thief. One differed, as it did before the fix: [own-cascade-outlasts-thief](own-cascade-outlasts-thief.md).
