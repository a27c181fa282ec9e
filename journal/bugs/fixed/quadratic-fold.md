# quadratic-fold: a trim of two columns let one small insert hold up every write

**Status:** fixed.

**How it showed.** Under `trim(body, padding)`, an insert of 80 KB held up all writes for 10 s.

**Cause.** SQLite's trims and `instr` take the product of their arguments' lengths.

**Fix.** Unless one argument is a short literal, a stored expression calls them through package `store/total`, which computes them itself in linear time if both
values are long. See [json-guard-halts](json-guard-halts.md).

**Test.** `TestATrimOfTwoLongColumnsDoesNotStallTheFold` in fold_test.go, and `TestSearchesTakeLinearTime` in internal/store/total. Without the fix the first
does not end in the time that it is given. The first reproduction now passes.

**Cost.** A query cannot use an index on such a call, nor can an upsert name it as its target. The call fails on two long values of which one is a blob that is
no text.

**Attempts to break it.** An independent check exported such a row, and the export stalled: [export-stalls](export-stalls.md).
