# policy-change-outruns-groups: a policy change that reached a hub ahead of the groups' writes kept that hub behind for minutes

**Status:** fixed

**Found by** an independent check at full size, on real processes.

**How it showed.** A hub had a policy change before the writes that it marked in 590 groups. Those writes then took 43 to 50 s with a million operations, and up to 148 s with 12 million.

**Cause.** The change comes into force in each group when that group's marks arrive. The search for what it had missed there walked the whole log, and then looked up the partition of nearly every operation.

**Fix.** For one group the search follows only that group's operations, since no other partition descends from those. The search in the root, which is made once for each change, can still read the whole log.

**Test.** `TestALateMarkCostsOnlyWhatItsPolicyChangeHasMissed`.

**Cost.** None. With a million operations the 590 writes now took 28 s, twice, on four crowded cores, and a local write waited up to 5 s. That is barely within the promise: each mark is still taken by itself. It was not run again with 12 million.
