# replace-nets-counter-wrongly: a transaction that replaces or inserts a row, and also adds to or recounts its counter, loses additions or doubles a count

**Status:** fixed.

**Found by.** An independent check of earlier fixes, next to [recount-after-replace-lost](recount-after-replace-lost.md).

**How it showed.** A counter is 40, and another device has added 4. A transaction that saved the row back by `REPLACE` and added 5, in either order, gave 45 for 49. One that recounted 40 and then saved the row back gave 44.
Two devices that each inserted the row and then recounted it to 40 gave 80.

**Cause.** An insert forgot what the transaction had done to the counter. Any total that differed from the first was then taken for a recount, and in a new row every total for an addition.

**Fix.** A row remembers through deletes and inserts whether a statement has recounted each counter, and a `REPLACE` is compared with what the row held just then. The insert recounts if so, and otherwise adds the difference.

**Test.** `TestAnInsertedRowsCounterIsNettedAsAnUpdatedOnesIs` in netting_test.go. Five of its races fail without the fix. One line of `TestChanges` in internal/store/sandbox had expected the doubling, and now expects the recount.

**Cost.** An interactive transaction that inserts a row and recounts it must be run again if another device's addition to that row arrives meanwhile, as any recount must.

**Attempts to break it.** An independent check raced 1,800 random transactions against earlier additions on real processes, each whole and statement by statement. The fix made one of them worse: a row that is moved onto a deleted key, and then added to, gets the additions to the deleted row.
