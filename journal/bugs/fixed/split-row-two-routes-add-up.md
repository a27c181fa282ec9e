# split-row-two-routes-add-up: half of a split row is counted twice if two devices bring it to one key by different routes

**Status:** fixed, by a refusal.

**Found by.** The author of the fix of [split-row-keeps-one-source](split-row-keeps-one-source.md), which caused it.

**How it showed.** Two devices move one row to x and to y. Only the first hears of both. It moves y to z, while the second moves y to w and then to z. The count of 140 becomes 280. Nothing is lost, and a recount mends it.
An independent check got the same with both devices having heard of both rows, where the second deletes x before it moves y.

**Cause.** The first device gives the row a new branch, and the second has no reason to. Their last moves leave different keys, so the sources have only the origin in common.

**What was tried.** Before that fix, one origin meant one move. That gives 140 here, and loses the 140 if the first device moves x in place of y.
The rest was only reasoned. Had the second device come to w from x, its last move would have the same source, and the counts would have to add up. So a source would have to list every key that its row has had, and any bound on that list leaves a longer route.

**Fix.** The fix is a refusal. A row with a counter cannot change its key, under either of the rules, and the message says to delete it, insert it with 0 and recount. No writer signs a source any more. See [lives](../../lives.md). Moves that were signed before keep their results.

**Test.** `TestDevicesThatRenameARowGetOneCountWhateverTheirRoutes` and `TestARowWithACounterCannotChangeItsKey` in acceptance/rows/rename_test.go.

**An independent try at breaking it.** Changing a counter row's key by UPDATE OR IGNORE, and by an upsert; both refused.
