# proposal-pushes-write-out-of-token: submitting a proposal took an earlier write out of the token

**Status:** fixed.

**Found by.** An independent check of session tokens.

**How it showed.** A client saved a row and submitted an older proposal. A replica that had only the proposal answered without the row.

**Cause.** The later position won a slot, though a proposal's parents are chosen when it is drafted.

**Fix.** A receipt gives way only to a descendant. One that is not on the issuer's own chain has the position 0, which tells a client not to merge it.

**Test.** `TestAnOlderProposalLeavesAWriteInTheToken` in internal/testing/acceptance/groups, and `TestNoStoryAnswersAClientWithoutItsWrites` in internal/api.

**Cost.** None.
