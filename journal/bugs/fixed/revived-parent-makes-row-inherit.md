# revived-parent-makes-row-inherit: a row inherits its old counts once the thief who had entered its parent again is revoked

**Status:** fixed.

**Found by.** The author of the fix of [reordered-tree-revives-deleted-rows](reordered-tree-revives-deleted-rows.md), on letting the thief in its search write at random. It failed 19 of 240 seeds.

**How it showed.** An honest delete removes a folder, its child a, and a's child x, which has a count of 40. A thief enters a again. An honest device enters x with 1. After the revocation x shows 41.

**Cause.** The writer of a cause asked about a parent's ancestors only if the parent was hidden. This parent showed, by the thief's insert. So the cause rested on that insert alone, and not on the honest delete.

**Fix.** The writer also asks about the ancestors of a parent that another author has entered again or replaced. It does not if its own transaction writes that parent, since the tables may then give the wrong ancestors.

**Test.** `TestARetypedRowInheritsNothingThoughAThiefHadRevivedItsParent` in retyping_test.go, which gives 41 without the fix. `TestARowComesBackFromAThiefThoughItsParentWasMovedAsItWasRetyped` holds the exception.

**Cost.** Such an insert reads more rows' histories. By reasoning, the row can still inherit in the excepted case, once the transaction's share of work is spent, or if the thief revives ancestors by forged updates and moves the row away. Nothing is lost in those.

**Attempts to break it.** An independent check's random thefts, with transactions that move and delete ancestors, found no count lost by this fix. But it caused [reloaded-thread-stalls-inserts](reloaded-thread-stalls-inserts.md).
