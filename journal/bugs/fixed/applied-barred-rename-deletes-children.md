# applied-barred-rename-deletes-children: applying a barred change of key, in the order of the list, deleted the row's children

**Status:** fixed

**Found by** an independent check of conflicts, on real processes.

**How it showed.** The delete of the old key was applied before the updates that moved the children, and its cascade took them.

**Cause.** A barred delete was run again on the present rows, with whatever it then reached.

**Fix.** The delete is tried first. It is refused if its cascade would take a row that a barred write had moved or that its writer had not seen as it is, or if the row has been entered again. See [the decision](../../applying-does-no-more.md).

**Test.** `TestAnAppliedDeleteTakesNoMoreThanItDid`, and the search `TestApplyingBarredWritesInAnyOrderGivesTheRowsOfNoBar`.

**Cost.** Such a delete must wait for the other conflicts of its operation, or be made with SQL.
