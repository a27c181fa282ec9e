# thiefs-company-fakes-cause: five stolen keys, or 256 planted children, make two honest inserts end one another

**Status:** open.

**How it showed.** A reviewer attacked [long-history-fakes-cause](long-history-fakes-cause.md). Thieves plant a row under a shelter that has closed and opened again. Two honest devices enter that row apart, one of them while it holds the thieves' live writes.
After the revocations, deliveries of 500 and 20 show as 20, or the earlier task's assignment stays hidden. With four keys, or 255 children, the rows are right.

**Cause.** A cause says that the old row has a live write or child, by naming one write of each author. With over four authors, or 256 children, `witnesses` in tables/removals.go assumes that one is honest, and the cause then holds for good.

**What was tried.** Nothing was built. Reading every child would cure the second case, but a coordinator's thief can enrol five keys instead. A cause has at most 16 alternatives, so it cannot name every author.
To assume that none is honest would let a row with many honest writers inherit its old counts once the few that were named are revoked.

**Test.** `TestBugFiveStolenKeysMakeConcurrentInsertsEndOneAnother` and `TestBugManyPlantedChildrenMakeConcurrentInsertsEndOneAnother` in bug_thiefs_company_fakes_cause_test.go, which are expected to fail.
