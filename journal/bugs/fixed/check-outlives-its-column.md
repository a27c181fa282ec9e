# check-outlives-its-column: `DROP COLUMN` keeps a `CHECK` that SQLite drops

**Status:** fixed.

**Found by.** An independent comparison with SQLite.

**How it showed.** After `a INT CHECK (b > 0)` was dropped, a negative `b` was still refused.

**Cause.** A `CHECK` goes with the columns that it reads, and in SQLite with the column that declares it.

**Fix.** The statement is refused until the `CHECK` has been dropped. Dropping it unasked would have changed frozen rules.

**Cost.** One more statement.

**Test.** `TestNoCheckOutlivesTheColumnThatDeclaredIt` in internal/testing/acceptance/schemas.

**An independent try at breaking it.** A renamed column, an added one, a CHECK on both columns, and the way out by DROP CHECK; all held.
