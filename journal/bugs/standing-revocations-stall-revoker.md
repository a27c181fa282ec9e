# standing-revocations-stall-revoker: many large revocations that stand make the revocation of a key with many grants hold up the revoker's writes

**Status:** open.

**Found by.** A tester who attacked the fix of [witness-list-stalls-revoker](witness-list-stalls-revoker.md), on real processes. It is a gap in that fix, and has the same origin: the fix of [witness-retirement-lets-revoked-read](witness-retirement-lets-revoked-read.md).

**How it showed.** A lead gave a coordinator 64 grants. It gave a puppet 300 grants that no coordinator may revoke, and revoked it 500 times. Revoking the coordinator then held up the founder's writes for 6 to 8 s, and for 21 s with 600 grants and 1,000 revocations.
It was 0.4 s if the coordinator had one grant, and 0.01 s under e51d6b9c. The coordinator's own revocations do the same if the cut keeps them. The revocation does succeed.

**Cause.** `witnessNoticesOf`, in internal/core/ledger/keptnotices.go, drafts a notice of each standing revocation under each of the key's grants, and looks up every revoked grant each time. An empty notice does not count towards the limit.

**What was tried.** No fix has been tried, for lack of time. Grants with the same role and scope could share one draft.

**Test.** `TestBugAPlanReadsEachStandingRevocationOnceForEachOfItsKeysGrants` in internal/core/ledger/bug_standing_revocations_stall_revoker_test.go counts allocations, and is expected to fail.
