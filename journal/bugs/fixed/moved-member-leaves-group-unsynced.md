# moved-member-leaves-group-unsynced: a member who was moved in mid-write left her old group unsynced for good

**Status:** fixed.

**Found by** an independent check of `synced`.

**How it showed.** Her hub and her neighbour had the same hashes, and doubted though she was back.

**Cause.** A doubt ended only with the whole key, and her statements no longer had the group.

**Fix.** A doubt holds only while its source may read that partition. A listed operation is also given up once its author has lost the grant there. See [the rule](../../synced-is-a-lease.md).

The case that first showed the bug moves a device that is not linked to its mover, which [now takes `cancel_unsent`](../move-cancels-unsent-work.md).

**Test.** `TestADoubtEndsWhenItsSourceMayNoLongerRead` in internal/coverage. In the first reproduction the neighbour and the hub are now synced as soon as they hear of the move. That is before the member has fetched her new group, which the reproduction assumes, so it needs a wait of 70 ms there.

**Cost.** None.
