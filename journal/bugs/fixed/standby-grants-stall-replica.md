# standby-grants-stall-replica: each small grant of a thief's stops a replica's writes for ten seconds

**Status:** fixed.

**Found by.** An independent check that attacked the fixes to revocations and to [promoted-writer-barred](promoted-writer-barred.md), on real processes.

**How it showed.** A stolen coordinator had a puppet write 100,000 rows that a policy change barred, and gave it 20,000 backdated grants. Each further grant stopped all writes on the founder's replica for 10 to 14 s.

**Cause.** The fix of promoted-writer-barred caused it. Any change to a key's standby grants had all its barred writes read again, and each row was compared with every standby.

**Fix.** Standbys are indexed by role and scope, and a policy asks for the one that it needs (`schema.Need`). A chain remembers the standbys that its verdicts relied on, and the needs that went unmet.
Its writes are read again only if one of those changes. In the independent check's case the slowest honest write now takes under 0.1 s, and a restart as long as the control's.

**Test.** `TestAGrantThatBearsOnNoBarredWriteHasNoneReadAgain` in internal/core/ledger/excuses_test.go fails without the fix. `TestAWriteIsJudgedAgainForEachStandbyThatItNeeds` holds that no verdict goes stale.

**Cost.** No verdict changes. Some work is still done under the lock, and is not paced. Each change of authority lists the grants of every key that has a barred write.
A grant that meets an unmet need, or the end of one that was relied on, has that chain's barred writes read once more, which the key's allowance bounds.
Standbys of one role and scope that were revoked with different cuts are searched one by one, for each write. The last two were not measured.

**Attempts to break it.** An independent check ran over 200 random stories on real processes, over 80 of them with withdrawals. Replicas agreed in every order, after restarts, with `verify` and with their dry runs.
But a directed case made them differ, which this fix caused: [second-promotion-splits-replicas](second-promotion-splits-replicas.md). The stall was not measured again.
