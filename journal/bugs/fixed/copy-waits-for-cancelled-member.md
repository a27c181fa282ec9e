# copy-waits-for-cancelled-member: a restored folder waited for a key whose grant had been cancelled

**Status:** fixed.

**Found by.** An independent try at breaking [the one rule](../../one-rule-for-old-disks.md), on real processes.

**How it showed.** A thief had enrolled the key, which had synced and never written.

**Cause.** `IsFormerMember` does not read cancelled grants.

**Fix.** The floor reads them for a keeper that is no member, once for each generation of the ledger.

**Test.** `TestACopyDoesNotWaitForAPeerWhoseGrantWasCancelled` in internal/testing/acceptance/catchup.

**An independent try at breaking it.** The thief was revoked during the restored folder's wait, and one of its two recruits had written; the wait ended in 7 s.
