# stalled-walk: a liar's silent fetch delayed honest writes by 17 minutes

**Status:** fixed.

**How it showed.** A liar offered one operation that named 500 cancelled ones, and never sent them. The honest link then waited two seconds for each.

**Cause.** Each new walk waited afresh for any other that shared a goal, and left whatever that one sought out of its own requests.

**Fix.** A link's patience is not renewed by a new walk ([slow-ancestors](slow-ancestors.md)), and it asks for all its own gaps together, whoever else seeks
them.

**Test.** `TestALiarsStalledWalkHoldsUpNoHonestWalk` in internal/testing/sim/ancestors_test.go. It fails without the fix with "the two honest replicas converged
17m". It is the first reproduction, under a new name, and now passes.

**Cost.** None known.

**Attempts to break it.** An independent check read `mustWait`, and ran silent and slow liars among others: see [slow-ancestors](slow-ancestors.md). Liars that keep the reader's own line full were not tried.
