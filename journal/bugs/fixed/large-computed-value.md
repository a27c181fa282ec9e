# large-computed-value: one insert under a generated column that multiplies its size stopped a replica for good

**Status:** fixed.

**How it showed.** Under three nested `replace` calls, an insert of 512 KiB made the fold run out of memory at every start. Under two, every read of the table
failed. Many stored copies of one text did the first too.

**Cause.** Nothing bounded what SQLite computes for a row.

**Fix.** `boundSizes` (internal/core/schema/size.go) works out from the schema the most that each generated column and index can take, and holds a table within
a budget. A generated column that could pass its share is NULL when an input is longer than a bound, and an honest writer is told that bound. A founder's device
refuses an index that could pass the budget. If only a merge does, replicas do without it. Ordinary expressions are far below, and are spelt as before.

**Test.** `TestWhatIsComputedForARowHasABoundedSize` in fold_test.go. It fails without the fix with "the replica has stopped" and "string or blob too big". The
first reproduction now passes.

**Cost.** The bound assumes the worst, so under such a column a long text is refused even if its result would have been small. docs/schema.md gives the budgets.

**Attempts to break it.** An independent check found that the bound could make a `NOT NULL` column read NULL:
[bounded-not-null](bounded-not-null.md). The independent check also grew one row through a series of `ADD COLUMN`s. At 146 columns, about 15 MiB, the honest writer was
refused for memory, and the row folded on a new replica and after a restart. A liar's further writes to such a row were not tried.
