# top-up-launders-grant: a top-up or a replacement made a thief's grant outlast its revocation

**Status:** fixed.

**How it showed.** A stolen lead made an accomplice a coordinator. An honest lead topped the accomplice up, or replaced its phone. After the thief's revocation the accomplice was still a coordinator.

**Cause.** A renewal took the key's highest live role, whoever had given it, and granted that anew under the honest device's own grant.

**Fix.** A role is renewed only if it came with the key's enrolment, from the renewer, or from the founders (`ledger/renew.go`). The answer warns of any other, and names who gave it. A grant that replaces a revoked enrolment does not count as one, unless the renewer or the founders revoked that.

**Test.** `TestARenewalMakesNoThiefsGrantLast` and `TestAThiefsGrantCannotStandInForAnEnrolment` in renew_test.go. The first fails without the fix with `[["coordinator" "north"]], want [["volunteer" "north"]]`. The first reproduction now passes.

**Cost.** A promotion by another honest device is not renewed either, and must be granted by name. A device that a thief enrolled has no other role to renew, so topping that up is a person's decision to keep it.

**Attempts to break it.** An independent check ran a renewer that had fetched the planted grant before the enrolment. It renewed the planted role, which is open under [planted-grant-chosen](planted-grant-chosen.md).
