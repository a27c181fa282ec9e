# late-write-fails-check: a row that passed an older wording of a CHECK showed, though it failed the present one

**Status:** fixed.

**How it showed.** A founder changed `CHECK (cots >= 0)` to `CHECK (cots BETWEEN 0 AND 100)`. A device that had not heard of that, or a liar, wrote 500, and
the row showed. So did a row that was hidden when the `CHECK` was tightened, once a revocation brought it back.

**Cause.** A value is valid if it passes any wording, since its writer may not have heard of the last. Nothing else looked at it.

**Fix.** The fold hides a row that fails the last wording, as it does one that has lost a `UNIQUE` value. `tidewatch_hidden` lists it with that reason. It comes back, with its children and counts, if the `CHECK` is
loosened or dropped, or the write is cancelled. Cancelling the write, as a new policy does, was only reasoned about: it would lose the rest of the transaction, and do nothing for a row that the change had seen.

**Test.** `TestARowThatFailsATightenedCheckIsHidden`, `TestARevocationRevealsNoRowThatFailsACheck` and `TestARowThatACheckHidesIsNotLost` in checks_test.go. The first two have the cases of the first reproductions, and fail without the fix, since the row shows.
The search of full contents now rewords `CHECK`s.

**Cost.** The rule for which rows show. `ALTER CHECK` has every replica decide afresh which rows of that table, and of those below it, show. Whoever may write such a column can now hide the row and its children, until it is revoked.
To insert the row again makes a new one, without the old one's children.

**Attempts to break it.** An independent check ran it with `UNIQUE`, `SET NULL`, a full-text index, a dropped column, a dropped foreign key, and a row that was entered again and then a loosening or a revocation. A replica that folded the history afresh agreed, also after a restart. Entering the row again and then revoking the write that hid it adds the two totals up, which is [retyped-total-adds-up](retyped-total-adds-up.md). Two new bugs were found: [returning-rows-unseen](returning-rows-unseen.md) and [filter-hides-for-nothing](filter-hides-for-nothing.md).
