# revocation-in-many-groups-stalls: revoking a key that has grants in thousands of groups holds up the revoker's writes for seconds

**Status:** open. It is the older part of [revocation-plan-is-quadratic](revocation-plan-is-quadratic.md).

**Found by.** A tester who attacked the second fixes to revocations, on real processes.

**How it showed.** A stolen lead gave another stolen key a grant in each of 6,000 groups. That key's revocation succeeded, but took 12 s, and a write waited for 11 s, against P85. So did its dry run.

**Cause.** The plan has a revocation for each group. To stage each, `Ledger.HeadsIn` filters the heads of all groups, and `Ledger.lastWritten` visits all the revoker's chains. So the work grows with the square of the groups.

**What was tried.** It was profiled, and nothing was built. The heads would have to be kept by partition, and the key's last write remembered across aborts and drops. Every write depends on both.

**Test.** `TestBugEachRevocationOfAPlanCostsAsMuchAsAllItsGroups` in internal/core/ledger/bug_revocation_in_many_groups_stalls_test.go is expected to fail. Each revocation allocates 33 KB among 100 groups, and 650 KB among 4,000.
