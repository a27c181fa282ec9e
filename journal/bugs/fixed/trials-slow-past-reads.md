# trials-slow-past-reads: respelt views made reads of the past slow, and long migrations time out

**Status:** fixed.

**Found by.** An independent check of recent fixes, on real processes.

**How it showed.** With 100 respelt views, each read under an earlier schema took a second, and a transaction that made and filled 25 tables timed out.

**Cause.** Each new set of tables checked every respelt text afresh, with two merges of the schema and two empty databases for each. The fix of [respelling-misses-filter](respelling-misses-filter.md) brought this.

**Fix.** A process remembers each check's verdict by the hash of its two sides, and the texts of one version share their merges. The same reads take 0.04 s, and the transaction 2.7 s, against 0.02 s and 1.2 s with no respelt view.

**Test.** `TestAnUnrelatedSchemaChangeRepeatsNoTrial` in internal/store/sandbox/respelt_test.go.

**Cost.** Up to 16,384 verdicts are kept in memory. Each version that has a respelt text still costs two merges every time, so texts that were made one by one gain less.

**Attempts to break it.** An independent check made 150 views one by one during a rename, so that each is now checked. A transaction that made and filled 25 tables took 5.2 s, against 0.8 s when such views were not checked. That is the cost above. Reads of the past were not timed again.
