# reused-keys-time-out-conflicts: after 1,500 writes to 20 reused keys, the list of conflicts only timed out

**Status:** fixed.

**Found by.** An independent check of the clients, on real processes.

**How it showed.** Three devices deleted and entered the same keys, offline now and then. `tidewatch_conflicts` gave `timeout` on every try, and a resumed change stream stalled for 18 s (P148, P52).

**Cause.** A stranded write was tried against every later removal of every key above it, with two views each. Anchored ties made each view read the row's history again; [the new ties](../../ties-and-partings.md) have no anchors.

**Fix.** A life has an *end*: some deletes, which no revocation or policy change disputes, after which no view can show it. A removal that held them all is not tried.
A key's removals are divided into *runs* in which each has seen the one before, so the search of a run stops at the first such removal. What is listed has not changed, and the slow model has neither shortcut.

**Options that lost.**

- Stop at a device's first removal whose tables lacked the write. A restore or a revocation can bring the write back, so it would be listed after a deliberate delete.
- Work out once what each removal took. A child that only cascades remove has every earlier life still in being, so that is a square too.

**Test.** `TestListingConflictsTakesWorkInProportionToTheUsesOfAKey`. `TestCrowdedHistories` and the depots' stories compare the list with the slow model's.

**Cost.** It is a third, partial statement of the rules of hiding. A mistake in it would list too much, never too little. At 3,061 operations the list took 4.6 s, and takes 0.7.
A life with no known end, as in a cycle of references, is still tried against every later removal. So is a group's row against the root's removals, unless its end is in the root.

**A square that is left.** Each life of a stranded grandchild is compared, in memory, with every life of its parent that only cascades have removed. With a third level, the test's list took 113,000 allocations after 40 uses, and 1,095,000 after 160.

**An independent try at breaking it.** 1,366 writes to 20 keys, with one writer then revoked and reinstated; each list took 0.4 s at most.
