# kept-aside: a liar's early copy of a live write blocked the honest copy

**Status:** fixed.

**How it showed.** A liar sent a write before the replica had its grant, and then a worthless operation every two seconds. The replica never took the write.

**Cause.** A copy that is aside settles the entry on every link. It was judged again only when its own link's copies expired, which that link could put off for
ever.

**Fix.** Every copy that is aside is judged again four times a second, whatever any link does, and is dropped if it is wanted by then. A list that passed it
over is opened again within six seconds, as before, and then fetches it. Having each link settle only its own entry was rejected, since every cancelled
operation would then be fetched from every link.

**Test.** `TestALiarCannotKeepAWantedOperationAside` in internal/testing/sim/isolation_test.go. It fails without the fix with "the victim lacks a live write
that its honest peer holds". It is the first reproduction, under a new name, and now passes.

**Cost.** While copies are aside, each costs four lookups of its grants a second.

**Attempts to break it.** An independent check read the review of the copies that are aside, and found no way for a link to put it off. The test fails with the review switched off. No new attack was run.
