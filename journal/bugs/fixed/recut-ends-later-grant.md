# recut-ends-later-grant: a move of an old cut also revoked a grant that the key had been given since

**Status:** fixed.

**Found by.** An independent check of revocations, on real processes.

**How it showed.** A volunteer was revoked in north with too tight a cut, and granted a role in south. `recut` brought the old row back, revoked the new grant and cancelled the work under it.

**Cause.** A move was planned like a revocation, over every grant that the key ever had.

**Fix.** A move leaves out the grants that are live, and warns if there are any. It still names the cancelled grants.

**Test.** `TestHonestWorkIsCancelledOnlyWhenSomeoneAsksForThat`, in internal/core/ledger, a seeded search of revocations, moves and late proposals by revokers who hear only some groups.

**Cost.** A move no longer ends a live grant that the first revoker had not seen. That takes a revocation, as the warning says.

**A wrong guess.** The first fix also left out the cancelled grants that do not rest on the key's own operations. An independent check showed [recut-lets-thief-back-in](recut-lets-thief-back-in.md).

**An independent try at breaking it.** 109 random stories with over 660 revocations and moves held, with the hashes of d1b82ab3. By hand, a move revived a cancelled grant of the revoked key (recut-lets-thief-back-in).
