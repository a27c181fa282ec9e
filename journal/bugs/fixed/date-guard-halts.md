# date-guard-halts: one row under a date index stopped every replica for good

**Status:** fixed.

**How it showed.** A volunteer wrote `now` and a NUL, as a blob or as an escape in JSON. The fold failed with "non-deterministic use of date()", on every
replica and at every start.

**Cause.** The guard compared the whole value, and SQLite reads it up to its first NUL. The evaluator had the same gap.

**Fix.** See [json-guard-halts](json-guard-halts.md). The evaluator's date functions also read a blob as a text, and a text up to its first NUL.

**Test.** `TestAFunctionGivesNullWhereSQLitesFails` in fold_test.go. It fails without the fix with "the replica has stopped". The first reproduction now passes.

**Cost.** As there. A `CHECK` that calls a date function on a blob may judge it otherwise than before.

**Attempts to break it.** An independent check read package total, and ran 2,400 further seeds of the search of full contents, and 200 more with
speculations and past views added, which all passed. No chosen date was tried.
