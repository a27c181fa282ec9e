# witness-list-stalls-revoker: a thief's many revocations make its own take over a minute, while the revoker's writes wait

**Status:** fixed. The fix of [witness-retirement-lets-revoked-read](witness-retirement-lets-revoked-read.md) caused it.

**Found by.** An independent check that attacked that fix, on real processes.

**How it showed.** A stolen lead gave a stolen coordinator 64 grants. That one gave a puppet 800 grants and revoked it 1,500 times, all in 42 s. Revoking the coordinator then took 85 s, and a write waited for 44 s, against P85.
Before the fix it took 1.3 s. The revocation does succeed.

**Cause.** `witnessNoticesOf`, in internal/core/ledger/keptnotices.go, drafts a notice of every revocation under each of the key's grants, and only then asks whether that revocation will stand. Those that will not never count towards the limit.

**Fix.** It asks first. In the independent check's trial of that change, a smaller case took 0.2 s in place of 8.7.

**Test.** `TestAPlanDraftsNoNoticeOfARevocationThatItCancels` in internal/core/ledger/keptnotices_test.go counts allocations, and failed before.

**Cost.** None known.

**Attempts to break it.** An independent check reran the smaller case on real processes, which took 1 s. Revocations that stand still stall the revoker: [standing-revocations-stall-revoker](standing-revocations-stall-revoker.md).
