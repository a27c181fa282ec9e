# ticket-outlasts-revoked-person: a person whose only device had been replaced could not be shut out

**Status:** fixed.

**Found by.** An independent check of people.

**How it showed.** As [person-returns-by-replacement-ticket](person-returns-by-replacement-ticket.md). With no device left, `revoke --person` failed, and the ticket stayed good.

**Cause.** The command looked only for members, and tickets did not look at revocations.

**Fix.** A ticket that hands on an identity lists the revocations of that person's devices that its inviter knew of, and is void for good once the log has another, withdrawn or not. See [judging an act by its outcome](../../acts-by-outcome.md). If the person has no device left, `revoke --person` revokes the named one again, so that every inviter hears of it.

**Test.** `TestRandomActsOnAPersonLeaveOneIdentityAndNoWayBackIn` in internal/testing/acceptance/members. internal/cli/testdata/people.txtar has the command.

**Cost.** A repeated `revoke --person` succeeds, and saves an operation.
