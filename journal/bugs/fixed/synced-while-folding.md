# synced-while-folding: a hub said `synced` for 15 s while it worked on a large revocation

**Status:** fixed.

**Found by** an independent check of `synced`.

**How it showed.** It answered with the thief's 800,000 rows, and without a later write.

**Cause.** What a member had told of counted as paid once it was admitted.

**Fix.** `synced` ends while an admitted operation has gone unshown for two seconds. See [the rule](../../synced-is-a-lease.md).

**Test.** `TestAPartitionIsLateFromWhenAnOperationHasWaitedUntilItShows` in internal/node.

**Cost.** A busy replica says false more often. The rule's page has the share.
