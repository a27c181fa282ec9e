# handover-before-group-is-back: a replacement that joined before its inviter had fetched the group got none of the rows

**Status:** fixed.

**Found by.** An independent check of the operator's tools, on real processes.

**How it showed.** A hub dropped a group after `replace`, and followed it again. The new phone joined at once. When all was in sync, the old phone's row still had the revoked key.

**Cause.** The inviter asked only whether it followed the group, so the handover ran on an empty one.

**Fix.** The join is refused with `catching_up` until the group counts as fetched, as for a revocation. That covers a group that was only left out for a while. The first version also waited where no other member could read the group, and so for ever.

**Test.** `TestAnInviterHandsOverOnlyOnceItHasFetchedADroppedGroupAgain`, in internal/testing/acceptance/members.

**Cost.** Such a join waits for one of the group's members, or for an export.

**An independent try at breaking it.** The inviter dropped the group, followed it again and was killed with no follower in reach; the join was refused until the group was back, and the count was right.
