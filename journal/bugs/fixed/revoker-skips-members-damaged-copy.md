# revoker-skips-members-damaged-copy: a revoker counts on its damaged copy of a current member's photo

**Status:** fixed.

**Found by** an independent try at breaking [revoker-trusts-unread-copy](revoker-trusts-unread-copy.md), of which it is the rest, on the real program.

**How it shows.** An author has lost its disk, and is still a member. The hub's copy of its photo has a bad sector. The hub revokes a linked keeper with `--keep-all`, and the last sound copy is lost once that keeper is wiped (P17). If the author was revoked first, the photo survives.

**Cause.** `readOrphans` reads only the leaver's values and former members'. `LastCopiesOf` takes every other copy for sound, and does not ask the leaver about it.

**Fix.** The revoker checks nothing, and [the holder decides](../../the-holder-decides.md). The leaver offers every copy that it has, and the keeper reads its own afresh for each, so it finds the damage and fetches the photo again.

**What it does not cover.** An owner who deletes the folder by other means, after `revoke` has said not to.

**Test.** `TestALeaverMendsTheRevokersDamagedCopyBeforeItMayBeWiped`, in internal/testing/acceptance/values.
