# many-causes-refused: a transaction is refused if it enters rows again that over 896 different operations had hidden

**Status:** fixed.

**How it showed.** 900 stocked shelters are deleted one by one, and loaded again. One transaction that loads their supplies is refused as too large, though it is far below 10,000 rows. It needs no thief. Nothing is saved, and the error says to split it, as the CSV import does by itself.

**Cause.** The fix of [too-many-causes](too-many-causes.md). Each operation in a cause was a parent, and an operation has at most 1,024.

**Fix.** A cause names operations by id, and spells each once in an operation. The fold watches for those that have not come. [Stamps and theft](../../stamps-and-theft.md) has the whole rule.

**Test.** `TestOneTransactionMayHaveManyCauses` in retyping_test.go, which is refused as too large without the fix, and `TestEveryReloadedRowGetsItsOwnBack` in theft_test.go, with 1,100.

**Cost.** Each operation in a transaction's causes takes 32 bytes of its 1 MiB. While some cause awaits an operation, the fold looks up the id of each one that comes.

**Attempts to break it.** An independent check ran megabytes of crafted terms, dots and long keys, which gave [long-causes-stop-fold](long-causes-stop-fold.md), and causes that await an operation, which gave
[ending-unforeseen](ending-unforeseen.md). The search under [live-thief-parts-retypers](live-thief-parts-retypers.md) has causes whose operations come late.
