# reserve-too-small: a granter's reserve did not pay to revoke everyone whom it could enrol

**Status:** fixed.

**Found by.** [An independent check of membership](../../membership-checked.md).

**How it showed.** A coordinator enrolled 1,428 observers, and could revoke only 938 of them before a top-up.

**Cause.** The reserve was an eighth of the allowance, however many grants had been made. That was chosen before the membership counter made a revocation five times as dear.

**Fix.** On that counter the reserve is also enough to revoke, one by one, each live grant that was made under the grant. A ticket's places and the status follow it. It is the writer's choice, so it needs no new rules.

The first version did so without groups too. There the same allowance pays for rows, so an upgrade could have stopped a granter's writes, and a story's keeper could enrol 7 where it had enrolled 30. It was taken out. There an eighth pays for everyone unless a role's allowance is below 116 KB.

**Test.** `TestTheReservePaysToRevokeEveryoneWhomItsHolderEnrolled`, in internal/core/ledger.

**Cost.** That coordinator enrols 1,279 observers. It enrols as many volunteers as before. The reserve reckons with a few dozen heads, so revocations at peak load use it up sooner.

**An independent try at breaking it.** With one top-up a coordinator enrolled and revoked 2,558 observers. Enrolling again midway left 147 that it could not revoke, which is top-up-drains-first-reserve. A further top-up renewed the spent reserve, and paid for all 147.
