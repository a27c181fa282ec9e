# witness-notice-still-lapses: a revoked volunteer reads the root again if its witness is retired by one who lacks the revocation, or falls with its granter

**Status:** open. It is what the fix of [witness-retirement-lets-revoked-read](witness-retirement-lets-revoked-read.md) leaves, and no fix caused it.

**Found by.** A tester who attacked that fix, on real processes.

**How it showed.** A device of another group has heard of a volunteer's revocation only from a coordinator, and refuses the volunteer. In two cases it then lets the volunteer read the root, against P130, and nobody is warned.

1. The founder retires the coordinator before the volunteer's revocation has reached the founder. A later link with the founder mends that.
2. The founder has the revocation but not the notice, and revokes the lead who had enrolled the coordinator, keeping nothing.

**Cause.** A revoker works out a witness's notices only for the revocations in its own log, and only for the key that it revokes, not for those whose grants fall with that one's. The notice is not listed, and so lapses.

**What was tried.** Nothing was built. The second case needs the same list for the grants that fall. In the first the revoker cannot tell a true notice from a thief's.

**Test.** The two in internal/core/ledger/bug_witness_notice_still_lapses_test.go, `TestBugANoticeLapsesIfItsWitnessIsRetiredByOneWhoLacksTheRevocation` and `TestBugANoticeLapsesIfItsWitnessFallsWithItsGranter`, are expected to fail.
