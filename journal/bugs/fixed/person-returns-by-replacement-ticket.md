# person-returns-by-replacement-ticket: a person who had been shut out came back with a replacement's ticket

**Status:** fixed.

**Found by.** An independent check of people.

**How it showed.** Vera's phone was replaced, and `revoke --person` ended her laptop before she had used the ticket. She joined with it. After a `move` it gave her the old group back.

**Cause.** A replacement's ticket lapsed only if the lost key was a member again.

**Fix.** A ticket that hands on an identity lists the revocations of that person's devices that its inviter knew of, and is void for good once the log has another, withdrawn or not. See [judging an act by its outcome](../../acts-by-outcome.md).

**Test.** `TestRandomActsOnAPersonLeaveOneIdentityAndNoWayBackIn` in internal/testing/acceptance/members.

**Cost.** A move, or a revocation of another of the person's devices, voids the ticket. Run `replace` again.
