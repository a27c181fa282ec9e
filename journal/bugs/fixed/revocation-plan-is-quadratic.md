# revocation-plan-is-quadratic: two stolen keys made one's revocation take a minute, while the revoker's writes waited

**Status:** fixed.

**Found by.** An independent check that attacked the second fixes to revocations, on real processes.

**How it showed.** A stolen lead gave a stolen coordinator a grant in each of 6,000 groups, and that one made 30,000 grants. Its revocation took 64 s, and a write waited for 37 s. Before the fix of [retired-granter-locks-out](retired-granter-locks-out.md) each took 13 s.

**Cause.** To list the grants that it keeps, each revocation of the plan walked every control operation and read each of the key's. Each also sorted all the notices.

**Fix.** The plan is indexed by grant, and the key's operations are read once. Only a revocation in the root looks at notices. The same case then took 12 s, in one run. That older part is open as [revocation-in-many-groups-stalls](revocation-in-many-groups-stalls.md).

**Test.** `TestAPlanReadsAKeysGrantsOnceHoweverManyRevocationsItHas` in internal/core/ledger/keptnotices_test.go counts allocations. Without the fix, the groups and the grants together take twenty times what they take apart.

**Cost.** None.

**Attempts to break it.** An independent check ran the case of 1,000 groups and 10,000 grants again, which took 0.5 s. The same commit has opened another way to stall a revoker: see [witness-list-stalls-revoker](witness-list-stalls-revoker.md).
