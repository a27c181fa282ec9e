# copy-by-trigger-drop-allowed: a table can be dropped by the transaction that has copied it with a trigger

**Status:** open.

**Found by.** A tester who attacked the fix of [copy-through-view-drop-allowed](copy-through-view-drop-allowed.md), on real processes. No fix caused it.

**How it showed.** A transaction creates `jobs`, with other column names than `tasks`, fills it from `tasks` by firing a trigger, and drops `tasks`. That is allowed, against P76, and a row that an offline device had saved does not show. With a plain `INSERT` the drop is refused. No migration tool is known to copy in this way.

**Cause.** `planWrite` in internal/store/sandbox/plan.go takes the sources of a copy only from the statement's own words.

**What was tried.** Nothing was built, for lack of time. The bodies of the triggers that a statement fires could be searched too. That was only reasoned.

**Test.** `TestBugATableThatATriggerHasCopiedCannotBeDropped` in bug_schema_texts_test.go. It fails with `want an error with "seems to be a copy"`.
