# retry-ignores-unfound-witness: during a repair a retry wrote twice, or a saved write was called refused

**Status:** fixed.

**How it showed.** A request's operation waited in the salvage file, and its retry wrote again. With a damaged index, the retry of a saved insert was told `constraint`.

**Cause.** An answer whose operation was not found in the log was taken for one that had never been saved.

**Fix.** While the log lacks something that it had, such a retry gets `catching_up`. A lookup that has failed is reported as the damage that it is.

**Test.** `TestARetryDuringARepairDoesNotWriteTwice` in internal/node/repair_test.go, which fails without the fix because the retry writes. `TestARetryIsNotRefusedBecauseAnIndexIsDamaged` is beside it. The first reproductions now pass.

**Cost.** None known.

**Attempts to break it.** An independent check took out the refusal, after which the test fails. The first reproduction no longer gets as far as the retry: it waits for a replica with a cut log to give up on its peer, which now takes `--accept-old-disk`. The test in the tree sets that, and asserts the same.
