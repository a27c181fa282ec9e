# carried-leftovers: a new policy that forbids over 16,384 cancelled writes builds on them

**Status:** fixed.

**How it showed.** With 16,385 cancelled reports that a new policy forbids, all of them joined the history. The promise is that no honest write builds on what its device knows to be cancelled.

**Cause.** A policy change must spare such writes, or [a withdrawal loses them](unmarked-leftovers.md). It can list 16,384, and fewer beside thousands of marks. It marked the rest or named them as parents. What it could not carry either (a suspended chain in the root, a fifth branch, more than 512 chains there) was lost to a withdrawal.

**Fix.** A change already spares what the changes in its past list. So the writer puts the rest into schema changes whose text is only a comment, which go first, and the carrying is gone with its exceptions. A sole founder saves them all in one step. Where several must sign, the proposal is the next such list, and warns that the schema must be proposed again.

**Test.** `TestAPolicySparesMoreLeftoversThanItCanList` in internal/core/ledger/policy_test.go now has the first reproduction's check, and fails without the fix with "of 16385 cancelled writes are left out of the history". `TestProposalsSpareMoreLeftoversThanOneCanList` holds the proposals, with a suspended key's work, and `TestAProposalSaysThatItOnlySparesCancelledWrites` in proposal_test.go the warning and the tables.

**Cost.** Every device stores 32 bytes for each such write. The founders sign one more proposal for each 16,384.

**Attempts to break it.** An independent check took it out, and saw all three tests fail, the first as quoted. The rest was only read: that a later draft leaves out what an earlier list spares or raises, so that the proposals come to an end, that a list bars nothing, and that a signer is warned of listed operations which it lacks. Nothing was found.
