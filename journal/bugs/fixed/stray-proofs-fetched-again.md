# stray-proofs-fetched-again: a replica fetched every stray proof again whenever it fell quiet

**Status:** fixed.

**How it showed.** An honest hub held 300 proofs in groups of which its peer knew nothing. Ten small writes, ten seconds apart, cost 4.2 MB.

**Cause.** Since the fix of [stray-proofs-unbounded](stray-proofs-unbounded.md) those are heads at the sender alone. So the sums in `Quiet` differed after each write, the list was opened again, and the reader pulled and checked them all.

**Fix.** The reader adds the stray proofs on the list to its own sum. The comparison then no longer finds a proof that has come to be needed, and only the count of partitions does.
So a rollback no longer lowers that count, or another group could take the place of the first unnoticed. That part has no test.

**Test.** `TestStrayProofsAreNotFetchedAgainAfterEachWrite` in internal/testing/sim/proofs_test.go. It fails without the fix with "ten small writes cost 4234935 bytes". It also passed with 9,000 proofs.

**Cost.** None known. Each new link, and each new group, still fetches them once.

**Attempts to break it.** An independent check opened a stray proof's group by a grant in the root, which begins no partition. The proof was never fetched: see [opened-group-lacks-proof](opened-group-lacks-proof.md).
That a rollback does not lower the count, and that each link notes a stray proof for itself, was only read.
