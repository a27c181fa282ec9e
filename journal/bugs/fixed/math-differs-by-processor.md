# math-differs-by-processor: a generated exp() differed between processors, under one state hash

**Status:** fixed.

**How it showed.** With and without fused multiply-add, 49 of 500 rows differed in the last digit.

**Cause.** SQLite's mathematical functions end in Go's `math`, which has assembly for some processors and fused operations on others.

**Fix.** Package `store/portable` replaces the inexact ones on every connection. They work in double-double arithmetic, with only those operations that IEEE 754
defines exactly. Queries use them too, so a query agrees with a generated column and can use an index on one.

**Test.** `TestGeneratedMathIsRoundedToTheNearestFloat` in fold_test.go, which fails without the fix on a last digit. `TestResultsAreTheSameOnEveryProcessor` in
internal/store/portable has one digest, which held on amd64 with and without fused multiply-add, and on arm64 under an emulator. The first reproduction now
passes.

**Cost.** These functions are slower, in queries too. Their last digit can differ from the one that they gave before.

**Attempts to break it.** An independent check compared the functions that a schema may call with those that are replaced. The rest, such as
`sqrt`, `mod` and `radians`, are single exact operations. Queries at the edges gave the expected values, or NULL outside the domain: overflow, subnormal
results, infinities, `cos(1e22)`, negative bases, and arguments that are no numbers. This ran on amd64 alone.
