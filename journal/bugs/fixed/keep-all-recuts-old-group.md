# keep-all-recuts-old-group: retiring a member cancelled the work that an earlier revocation had kept in its old group

**Status:** fixed.

**Found by.** An independent check of revocations, on real processes.

**How it showed.** A volunteer was moved from north to south with all its work kept. A hub that had that revocation, but not the last write in north, retired the volunteer with `--keep-all`. That write was cancelled everywhere, with no warning.

**Cause.** A plan names the grants that are revoked already too, and gave them a cut from what was here. Cuts intersect.

**Fix.** A cut that is meant to keep everything is refused while a mark of a standing revocation has not come, unless `partial` is given. Any other cut warns.

**Test.** `TestHonestWorkIsCancelledOnlyWhenSomeoneAsksForThat`, in internal/core/ledger, a seeded search of revocations, moves and late proposals by revokers who hear only some groups.

**Cost.** A revoker who marks an operation that does not exist makes later retirements of that key need `partial`.

**Not chosen.** Copying the absent mark into the new revocation would need no refusal. But a thief's mark far ahead would then let the key go on writing under an honest revoker's signature. Leaving the revoked grant out would let the key back in if the first revocation fell.

**What is left.** Work of which no mark tells is cancelled if it has not arrived, as the dry run says. Its `last_sync_ms` is still the latest time over all groups.

**An independent try at breaking it.** `--keep-live`, `replace`, `recut` and `--keep-through` from the hub that lacked the work were refused; `--since` warned, and cancelled it.
