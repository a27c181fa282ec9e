# revocation-in-many-groups-stalls: revoking a key that has grants in thousands of groups holds up the revoker's writes for seconds

**Status:** fixed. It was the older part of [revocation-plan-is-quadratic](revocation-plan-is-quadratic.md).

**Found by.** An independent check that attacked the second fixes to revocations, on real processes.

**How it showed.** A stolen lead gave another stolen key a grant in each of 6,000 groups. That key's revocation succeeded, but took 12 s, and a write waited for 11 s, against P85. So did its dry run.

**Cause.** The plan has a revocation for each group. To stage each, the ledger settled its verdicts, which copies every group's authority sum, filtered the heads of all groups, and visited all the revoker's chains.
So the work grew with the square of the groups.

**Fix.** Revocations in different groups do not bear on each other, so `Ledger.WriteAll` settles and lists the heads once for a run of them. The ledger also remembers the last operation that it wrote.
With 6,000 groups on real processes, the revocation then took 0.9 s, and a write waited for 0.6 s, in one run on a busy machine.

**Test.** `TestEachRevocationOfAPlanCostsTheSameHoweverManyGroupsItHas` in internal/core/ledger/writeall_test.go counts the bytes allocated, and fails if each revocation is staged alone. `TestWriteAllSignsWhatWriteWould` holds that the operations are the same.

**Cost.** The plan is still signed under the lock, in time that grows with the groups. If the key's cancelled work is the head of each group, every replica goes back from each head to its parents there: see [cancelled-heads-scan-log](cancelled-heads-scan-log.md).

**Attempts to break it.** An independent check, on real processes, revoked by time a key with a grant in the root and in each of 300 groups, killed the revoker, and withdrew all 301 revocations. The rows were right at each step, a second replica agreed on the cut, and the logs verified.
