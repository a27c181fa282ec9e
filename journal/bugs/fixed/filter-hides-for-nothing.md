# filter-hides-for-nothing: an update that a CHECK hides could hide any number of children, uncharged and unforeseen

**Status:** fixed.

**How it showed.** An update of a parent's reworded column cost 245 bytes, and the estimate of the rows that it would visit was 0, with 100 children.

**Cause.** [late-write-fails-check](late-write-fails-check.md) gave such an update a new way to hide rows. The surcharge and the estimate knew only of foreign keys and `UNIQUE`.

**Fix.** Both count a column that a filter reads. The estimate goes by the present schema, so it foresees a write that has not heard of the rewording too.

**Test.** `TestAWriteThatACheckCouldHideIsChargedForTheChildren` in checks_test.go and `TestAnEstimateCountsTheChildrenOfARowThatACheckMayHide` in internal/store/tables/causes_test.go. They fail without the fix with those figures.

**Cost.** Validity: such an operation costs 2,000 bytes more. A cost goes by the operation's own past, so one that has not heard of the rewording is not charged, as with a foreign key that is added later.

**Attempts to break it.** An independent check updated columns that a reworded `CHECK` reads directly, through a generated column and together with another, also after a restart, and each was charged. The estimate was not tried.
