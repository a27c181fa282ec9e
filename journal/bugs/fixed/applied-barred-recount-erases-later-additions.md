# applied-barred-recount-erases-later-additions: applying a barred recount erased every later addition

**Status:** fixed

**Found by** an independent check of conflicts, on real processes.

**How it showed.** A barred recount to 400 was followed by live additions of 5 and 20. Applying it gave 400, where no bar gives 425.

**Cause.** The application had the time of the settlement, so it followed every addition until then. A stranded recount did the same in a row that was in use.

**Fix.** The application goes to the write's own place in the order, or just behind the insert and the last recount of another row. The list's `reason` says that the amount is a recount. See [the decision](../../applying-does-no-more.md).

**Test.** `TestAnAppliedRecountKeepsLaterAdditions`, and the search `TestApplyingBarredWritesInAnyOrderGivesTheRowsOfNoBar`.

**Cost.** A barred value no longer beats a later edit of the same cell. To override that edit, give the value again.

The case that first showed the bug recounted with a plain value, which is now refused. With `recount()` in its place, that case gives the right result.
