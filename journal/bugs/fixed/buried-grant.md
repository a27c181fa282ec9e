# buried-grant: a revocation misses a cancelled grant that lies behind thousands of others

**Status:** fixed.

**How it showed.** A key had a grant that was cancelled with its granter. A lead buried it under 4,096 more cancelled grants to that key. The key was revoked, the granter's revocation was withdrawn, and the key was a member again.

**Cause.** Cancelled grants are not in memory, and a plan stopped searching the log for them at 4,096, or 64 MB.

**Fix.** The search has no bound, and the second search that made up for the bound is gone. A thief's live grants could already make a plan as large. Grants that a key made for itself beyond the cut are still left out. The founders' proposals, which are one operation each, take the grants that are not revoked yet first, and say how many are left. A revocation of a key as such was weighed and not built. It would have to tell the grants that its author knew from later ones by ancestry, and a cancelled grant is often no ancestor.

**Test.** `TestARevocationEndsACancelledGrantHoweverManyFollowIt` in internal/core/ledger/revoke_test.go is the first reproduction. It fails without the fix with "the revoked key is a member again". `TestRevocationsThatAreWrittenOneAtATimeReachEveryCancelledGrant` holds the proposals.

**Cost.** Planning a revocation reads every cancelled operation that makes grants, while writes wait. A key with very many cancelled grants takes one revocation for each 4,096, or for each thousand operations that made them, and those operations become its parents.

**Attempts to break it.** An independent check took it out, and saw both tests fail, the first as quoted. A thief's cancelled grants were then tried in three shapes, on a busy machine. The revocation took 1.3 s with 245,760 of them, 0.4 s with 10,000 on as many branches, and 1 s with one in each of 2,000 invented groups, and ended the key each time. It did bring all 10,000 cancelled makers back into the history, which is the cost above, and no longer has a bound. A device that is narrowed, and still holds such a group, is refused with a message that says what to do. A revoker with an allowance could be kept from revoking at all, which is mended as [buried-beyond-allowance](buried-beyond-allowance.md).
