# void-second-device-ticket-revives: a ticket that had been listed as void worked again after `unrevoke`

**Status:** fixed.

**Found by.** An independent check of people.

**How it showed.** A phone went missing with a ticket from `invite --as` on it, and was revoked. After `unrevoke`, whoever had copied the ticket could join.

**Cause.** The verdict went by the first device's present grants.

**Fix.** A ticket that hands on an identity lists the revocations of that person's devices that its inviter knew of, and is void for good once the log has another, withdrawn or not. See [judging an act by its outcome](../../acts-by-outcome.md). A ticket that is listed as void because the first device's granter was revoked is marked so in the book.

**Test.** `TestRandomActsOnAPersonLeaveOneIdentityAndNoWayBackIn` in internal/testing/acceptance/members.

**Cost.** Listing such tickets reads the log's revocations.
