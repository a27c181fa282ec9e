# stalled-disk-says-synced: a replica whose disk hung said `synced` for as long as it hung

**Status:** fixed.

**Found by** an independent check of `synced`.

**How it showed.** It answered 0 of 45 rows with `"synced": true` for 45 s.

**Cause.** Only a save that had failed was noticed.

**Fix.** `synced` ends while an admitted operation has gone unshown for two seconds, or a step is that late. See [the rule](../../synced-is-a-lease.md).

**Test.** `TestAReplicaWhoseDiskHangsIsNotSynced` and `TestAReplicaWhoseStepsHangIsNotSynced` in internal/node.

**Cost.** As in [synced-while-folding](synced-while-folding.md).
