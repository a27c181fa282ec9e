# remade-table-fails-trial: a sound trigger refuses every write once a table that it uses is renamed and then made anew

**Status:** open.

**Found by.** A tester who attacked the fixes to schema changes, on real processes. For a respelt text it is older. The fix of [rename-misses-concurrent-text](rename-misses-concurrent-text.md) brought it to any text that was made during a rename, which worked before.

**How it showed.** One founder made a trigger on `t` that writes `log`, while another renamed `t`. After the merge `log` was renamed to `audit`, dropped and made again. Inserts then failed with "could not be respelt". So they did after a column of `log` was renamed and then replaced.

**Cause.** The check calls the new table `audit` on the author's side too, since it gave that name a meaning (`lateNames` in internal/core/schema/original.go). The author's text still says `log`, and does not compile.

**What was tried.** Only reasoned. A later thing would have to take the author's name for the thing that it replaces, and the catalog does not record what that was.

**Test.** `TestBugATriggerFailsOnceARenamedTableIsMadeAnew` in bug_remade_table_fails_trial_test.go.
