# merged-budget-breaks-not-null: concurrent founders can add more generated NOT NULL columns than fit their budget, and one then reads NULL

**Status:** open.

**How it showed.** Two founders who were apart each added such a column that could take 13 MiB for one row, to a table that had one. A row with a text of 400 KB
then read NULL in the first. All replicas agree.

**Cause.** Together they pass 32 MiB, so each gets a bound on its inputs. Only a founder's own device refuses that.

**What was tried.** [bounded-not-null](bounded-not-null.md) cured the cases that one founder can reach. To compute them all would let a row stop the fold, and
to hide the row would lose it.

**Test.** `TestBugMergedBudgetBreaksNotNull` in bug_merged_budget_breaks_not_null_test.go is expected to fail.
