# standing-revocations-stall-revoker: many large revocations that stand make the revocation of a key with many grants hold up the revoker's writes

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [witness-list-stalls-revoker](witness-list-stalls-revoker.md), on real processes. It is a gap in that fix, and has the same origin: the fix of [witness-retirement-lets-revoked-read](witness-retirement-lets-revoked-read.md).

**How it showed.** A lead gave a coordinator 64 grants. It gave a puppet 300 grants that no coordinator may revoke, and revoked it 500 times. Revoking the coordinator then held up the founder's writes for 6 to 8 s, and for 21 s with 600 grants and 1,000 revocations.
It was 0.4 s if the coordinator had one grant, and 0.01 s under e51d6b9c. The coordinator's own revocations do the same if the cut keeps them. The revocation does succeed.

**Cause.** A revocation listed notices by their ids, which cover the issuer's grant. So the plan drafted a notice of each standing revocation under each of the key's grants, and looked up every revoked grant each time.

**Fix.** A revocation lists what notices say, whoever says it: see [witness-falls-with-granter](witness-falls-with-granter.md). The plan drafts once for each role, and looks up each revoked grant once.
On real processes the slowest write fell from 5.2 s to 0.04 s in the smaller case, and was 0.28 s in the larger, in one run each.

**Test.** `TestAPlanReadsAStandingRevocationOnceHoweverManyGrantsItsKeyHas` in internal/core/ledger/keptnotices_test.go counts allocations, and fails without the fix.

**Cost.** A plan still reads each standing revocation in the key's groups, under the lock.

**Attempts to break it.** An independent check, on real processes, had a coordinator with 64 grants make the 500 revocations itself, and kept them. Its revocation took 0.3 s, and the slowest write 0.12 s.
