# witness-retirement-lets-revoked-read: a revoked volunteer read the root again once the coordinator who had passed on its revocation was retired

**Status:** fixed.

**Found by.** An independent check that attacked the second fixes to revocations, on real processes.

**How it showed.** A lead revoked a volunteer, and a device of another group heard of that only from the volunteer's coordinator. The founder, who had the revocation from a file but not the notice, retired the coordinator. That device then let the volunteer read the root, and nobody was warned.

**Cause.** A revoker worked out the notices that it lacked only for revocations which the key had made or undone, so a witness's notice lapsed. Until the fix of [retired-granter-locks-out](retired-granter-locks-out.md), all that coordinator's recruits were refused anyway. A volunteer whom another had enrolled was let in before that too.

**Fix.** The revoker also lists the first notice that the key would give of each revocation that will stand. If it cannot pay for those, it warns, and lists the other notices but no grants, since a lapsed notice may be all that ends one of those.

**Test.** `TestAWitnessesNoticeOutlastsARevokerWhoLacksIt` in internal/core/ledger/keptnotices_test.go lets the volunteer in without the fix, whoever enrolled it. `TestOthersRevocationsDoNotCrowdOutTheNoticesThatAKeyHasGiven` has the revoker who cannot pay.

**Cost.** Revoking a grant in the root takes 16 more bytes for each standing revocation in a group that the grant could have made. So a small allowance meets [unlisted-notice-lapses](unlisted-notice-lapses.md) sooner. A witness's notice of a later round, or of only some of a revocation's grants, is still listed only if the revoker holds it.

**Attempts to break it.** An independent check tried other cuts and revokers, a replacement, a proposal, top-ups, withdrawals and a kill on real processes, which held. The fix has caused [witness-list-stalls-revoker](witness-list-stalls-revoker.md), and does not cover [witness-notice-still-lapses](witness-notice-still-lapses.md).
