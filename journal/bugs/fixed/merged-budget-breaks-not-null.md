# merged-budget-breaks-not-null: concurrent founders could add more generated NOT NULL columns than fit their budget, and one then read NULL

**Status:** fixed.

**How it showed.** Two founders who were apart each added such a column that could take 13 MiB for one row, to a table that had one. A row with a text of 400 KB
then read NULL in the first.

**Cause.** Together they pass 32 MiB, so each gets a bound on its inputs. Only a founder's own device refuses that.

**Fix.** A row with a value beyond that bound is hidden, as in [late-write-fails-check](late-write-fails-check.md). `tidewatch_hidden` gives the bound, and the row comes back when one of the columns is dropped.

**Test.** `TestARowIsHiddenIfAMergedBudgetLeavesANotNullColumnUncomputed` in checks_test.go, which is the first reproduction with more asserted. Without the fix the row shows, with NULL.

**Cost.** The bounds now decide which rows show, in such a table alone.

**Attempts to break it.** An independent check wrote values of just the bound and of more, after the merge. The first showed whole. An insert and an update of more were refused with the bound, and not hidden in silence.
