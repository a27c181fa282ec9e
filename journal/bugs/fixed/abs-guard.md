# abs-guard: a generated abs of the REAL -2^63 read NULL

**Status:** fixed.

**How it showed.** The column read NULL where the same expression in a query gave a number.

**Cause.** The guard compared the value and not its type.

**Fix.** There is no guard now: see [json-guard-halts](json-guard-halts.md).

**Test.** `TestAbsOfTheLeastRealIsANumber` in fold_test.go. It fails without the fix with `got [[1] [0]], want [[1] [1]]`. The first reproduction now passes.

**Cost.** None known.

**Attempts to break it.** An independent check tried the REAL -2^63, -0.0, NULL and the INTEGER next to the least, and forged rows with the
least INTEGER under a `NOT NULL`. The column agreed with the query for the REALs, and never read NULL under the `NOT NULL`.
