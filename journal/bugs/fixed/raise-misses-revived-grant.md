# raise-misses-revived-grant: a raise of an allowance missed the grants that a thief had cancelled for a while

**Status:** fixed.

**How it showed.** The fix of [old-price](old-price.md) caused it. A stolen lead revoked a coordinator, the founders raised the volunteers' allowance, and then revoked the lead. The coordinator's volunteers came back with the old allowance.

**Cause.** A raise listed only live grants operations.

**Fix.** It lists cancelled ones too, in the room that is left after the live ones. A revoked thief's millions thus cost the founders no further signature. What does not fit is part of [raise-misses-concurrent-grant](../raise-misses-concurrent-grant.md).

**Test.** `TestARaiseReachesAGrantThatComesBack` in internal/core/ledger/allowance_test.go. It fails without the fix with "the volunteer's allowance is 4000000".

**Cost.** The cancelled puppets that the drafter holds get the raise too, which loosens the bound on cancelled data by that factor. A signer who lacks a listed leftover is warned of it, as for a policy.

**Attempts to break it.** An independent check read it, and ran only the existing tests. Cancelled grants cannot displace live ones, or add a list to sign. They are listed in order of arrival, so a thief's earlier ones can use up the room, and none is listed if the live ones fill the change itself. Both are within the open bug named above.
