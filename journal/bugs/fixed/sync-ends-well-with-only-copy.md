# sync-ends-well-with-only-copy: `sync` said "In sync" while the device had the only copy of its writes

**Status:** fixed.

**Found by** an independent check of moves.

**How it showed.** A phone wrote offline and was moved. Its `sync` exited with 0, though no peer takes the cancelled write.

**Cause.** `sync` rightly does not wait for a leftover, and then did not look at what was left.

**Fix.** Once the rows are in sync, the replica asks its peers whether they have its unacknowledged leftovers, and counts the rest in `only_here`. The command then exits with 3, unless it is given `--abandon-writes`. A warning alone would not have stopped `sync && poweroff`. Counting `unacknowledged` would have failed for ever, since a peer that imports a leftover never acknowledges it.

The case that first showed the bug moves a device that is not linked to its mover, which [now takes `cancel_unsent`](../move-cancels-unsent-work.md).

**Test.** internal/cli/testdata/only_here.txtar.

**Cost.** A script on a device with cancelled work meets the status 3.
