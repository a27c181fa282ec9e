# decimal-argument-saved-as-null: a decimal argument was saved as NULL

**Status:** fixed.

**How it showed.** An argument with `database/sql`'s method `Decompose` was saved as NULL, with no error.

**Cause.** The standard converter passes such a value through, and any type that was not expected after it became NULL.

**Fix.** A decimal's own `Value` is used. Any type that is still unknown is an error.

**Test.** `TestADecimalIsNotTakenForNull` in tidewatch_test.go. Without the fix it fails with "[[NULL NULL NULL]]". The first reproduction now passes.

**Cost.** None known.

**Attempts to break it.** An independent check ran a struct, a `uint64` beyond 63 bits, an empty `sql.NullString` and NaN. The first
two are refused. The others are NULL, as in SQLite.
