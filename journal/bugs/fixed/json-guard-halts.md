# json-guard-halts: one row under a JSON index stopped every replica for good

**Status:** fixed.

**How it showed.** A volunteer, or a device that had not heard of a migration, wrote `{"depth":0xFFFFFFFFFFFFFFFFF}` under an index or a generated column that
extracts from it. The fold failed with "malformed JSON", on every replica and at every start.

**Cause.** Each function that can fail had a guard in SQL, which tried to foresee where. `json_valid(x, 10)` accepts some JSON5 and some JSONB on which the
extraction fails.

**Fix.** The guards are gone. A stored expression calls such a function through `tidewatch_try` (package `store/total`), which runs SQLite's own in a separate,
empty database, and turns any failure there into NULL. The call stands in a `CHECK`, where SQLite refuses to read the clock. A writer's copy calls
`tidewatch_must`, which fails in just the same cases. An expression may now have any number of such calls, but no more tokens and pattern bytes than a table's
rules, since SQLite fails on a very long pattern.

**Test.** `TestAFunctionGivesNullWhereSQLitesFails` and `TestAMigrationOutlivesAValueThatAnOfflineDeviceWrote` in fold_test.go, and
`TestCallsGiveWhatSQLitesDoOrNull` in internal/store/total. The first two fail without the fix with "the replica has stopped". The first reproduction now
passes.

**Cost.** Each such call crosses into a second SQLite connection, which is opened when it is first needed. Columns with `CHECK (json_valid(...))` are spared
that. The stored tables' text has changed.

**Attempts to break it.** An independent check forged 27 texts and blobs, among them 1,000 levels of nesting, numbers of 400 KB and lone
surrogates, under every JSON function that `CHECK (json_valid)` leaves to SQLite. Those held, and so did dropping the `CHECK` under an index, and patterns with
4,000 wildcards. A very long path did not: [deep-json-path-crashes](deep-json-path-crashes.md).
