# buried-grant: a revocation misses a cancelled grant that lies behind thousands of others

**Status:** open.

**How it showed.** A key had a grant that was cancelled with its granter. A lead buried it under 4,096 more cancelled grants to that key. The key was revoked, the granter's revocation was withdrawn, and the key was a member again.

**Cause.** Cancelled grants are not in memory, and a plan stops searching the log for them at 4,096, or 64 MB. With the flood schema it takes a key with no allowance, or several stolen coordinators, to make so many.

**Fix.** None was built. Without the bound, a thief with millions of grants makes its own revocation as slow and as large as it likes. A revocation of a key as such, and not of named grants, would cure it, but changes the rules of liveness. The withdrawal's dry run lists the grant, and a second revocation ends it.

**Test.** `TestBugARevocationEndsACancelledGrantHoweverManyFollowIt` in internal/core/ledger/bug_buried_grant_test.go, which is expected to fail.

**Cost.** None known.

**Attempts to break it.** None yet.
