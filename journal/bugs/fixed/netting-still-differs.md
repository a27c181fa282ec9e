# netting-still-differs: a REPLACE before a cascade means something else in one transaction than in several

**Status:** fixed.

**Found by.** An independent check of the netting of row changes, on real processes.

**How it showed.** In three cases, each of which is right if its statements are separate transactions.

1. A `DELETE` and an `INSERT` of one key inherit a concurrent child if every foreign key cascades. That is what remains of [one-transaction-still-inherits](one-transaction-still-inherits.md).
2. One transaction replaces Bob, makes him a task's helper, and deletes the task's owner. Another device has given the task to another owner, so it survives, with its old helper.
3. One transaction replaces a task and deletes its owner. Another device later gives the task to another owner. The task is deleted for good, where a cascade would let it survive.

**Cause.** In the second case, the writer saves nothing of a row that a cascade removes, as in [netting-misses-two-cases](netting-misses-two-cases.md).
In the third, it takes a removal for a cascade's only if the row has not been removed before, and a `REPLACE` removes it. So it signs a delete that no statement wrote.

**Fix.** The netting was replaced: see [netting-misses-two-cases](netting-misses-two-cases.md). What a statement wrote is saved, and a later cascade only hides it.

**Test.** `TestAReferenceToAReplacedParentIsSavedThoughACascadeThenRemovesItsRow` and `TestACascadeAfterAReplaceOnlyHidesTheRow` in netting_test.go, and the search that is described there.

**Cost.** See there.

**Attempts to break it.** An independent check's random transactions, which include `REPLACE` before a cascade, found nothing: see [netting-misses-two-cases](netting-misses-two-cases.md).
