# netting-still-differs: a REPLACE before a cascade means something else in one transaction than in several

**Status:** open.

**Found by.** A tester of the netting of row changes, on real processes.

**How it showed.** In three cases, each of which is right if its statements are separate transactions.

1. A `DELETE` and an `INSERT` of one key inherit a concurrent child if every foreign key cascades. That is what remains of [one-transaction-still-inherits](one-transaction-still-inherits.md).
2. One transaction replaces Bob, makes him a task's helper, and deletes the task's owner. Another device has given the task to another owner, so it survives, with its old helper.
3. One transaction replaces a task and deletes its owner. Another device later gives the task to another owner. The task is deleted for good, where a cascade would let it survive.

**Cause.** In the second case, the writer saves nothing of a row that a cascade removes, as in [netting-misses-two-cases](netting-misses-two-cases.md).
In the third, it takes a removal for a cascade's only if the row has not been removed before, and a `REPLACE` removes it. So it signs a delete that no statement wrote.

**What was tried.** The fix that was built for netting-misses-two-cases, and taken out, missed the second case: it left out a reference to a replaced parent even if that was set after the `REPLACE`.
Nothing was built for the third. The writer would have to save the `REPLACE` of a row that no longer shows. Saving updates of such rows caused two new bugs, and there was no time to have another such change attacked.

**Test.** `TestBugAReferenceToAReplacedParentIsLostIfACascadeThenRemovesItsRow` and `TestBugACascadeAfterAReplaceDeletesTheRowForGood`, which are expected to fail. The first case has its test under its own name.
