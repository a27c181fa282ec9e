# replacement-has-no-request-id: after a lost answer the device was revoked, its ticket was gone, and the client said that nothing was saved

**Status:** fixed.

**How it showed.** `/v1/replacements` refused `request_id`, and the TypeScript client retried it without one. The retry got `not_found`, since the
device had no live grant any more.

**Cause.** A replacement is a ticket and a revocation, and neither was tied to a request. Only the ticket's hash is kept, so it could not have been
given again.

**Fix.** The call takes `request_id` and `after`, and looks the id up first. The ticket's entry notes the request, and its secret is an HMAC of a
random salt under the inviter's private key, so a retry gets the same ticket, after a restart too, while the list of tickets alone still lets nobody
in. The TypeScript client and the console send an id.

**Test.** `TestARetriedReplacementGetsTheSameTicket` in internal/api/api_test.go fails without the fix with "unknown field". The client's retry is
tested in clients/typescript/test/client.test.ts. The first reproductions now pass.

**Cost.** invites.json has two more fields for such a ticket. Whoever has both that file and the device's key can work the ticket out, but could make
the grant anyway.

**Attempts to break it.** An independent check ran a retry, also after a restart. It lacked the first answer's warning: see
[retry-lacks-warning](retry-lacks-warning.md). The ticket's secret was not attacked.
