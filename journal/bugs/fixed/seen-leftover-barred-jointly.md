# seen-leftover-barred-jointly: two concurrent policy changes together barred a cancelled write that one founder had held

**Status:** fixed.

**Found by.** An independent check of the rules for rows and schemas, on real processes.

**How it showed.** Two policies allowed a member's write, which a revocation had cancelled. Two founders, of whom one held the write, each dropped one policy while apart.
The revocation was withdrawn, and the write stayed cancelled, against P87.

**Cause.** A change does not descend from leftovers, and so lists those that it must spare. It listed only those that it would bar by itself.

**Fix.** It also lists a leftover if it takes away any one policy that allowed it (`Version.TakesAway`), since a concurrent change can take away the rest.

**Test.** `TestAPolicySparesTheLeftoversThatItCouldBarWithAnother` in internal/core/ledger/policy_test.go fails without the fix, whichever policy the holder drops.

**Cost.** Such a change lists more leftovers, at 32 bytes each. A co-signer who lacks them gets the warning of [hidden-spares](hidden-spares.md) more often.

**Attempts to break it.** An independent check ran eight pairs of concurrent changes on real processes, each with and without a revocation. Six agreed. In two the write stayed cancelled, as it did before this fix: one founder widened a policy and dropped those that had allowed the write, while the holder tightened or dropped the widened one.
