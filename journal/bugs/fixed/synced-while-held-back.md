# synced-while-held-back: a replica that held back thousands of writes said `synced`

**Status:** fixed.

**Found by** an independent check of `synced`.

**How it showed.** With 1,500 writers who lag, writes were missing for 17 s under `"synced": true`.

**Cause.** An operation that waits for room in the frontier is admitted, and so counted as paid.

**Fix.** `synced` ends in a partition while an operation there has been held for two seconds. See [the rule](../../synced-is-a-lease.md).

**Test.** `TestAPartitionIsLateFromWhenAnOperationHasWaitedUntilItShows` in internal/node.

**Cost.** As in [synced-while-folding](synced-while-folding.md).
