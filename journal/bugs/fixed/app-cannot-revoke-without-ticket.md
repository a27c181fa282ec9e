# app-cannot-revoke-without-ticket: the volunteers' app could not revoke a stolen phone unless it could make a ticket too

**Status:** fixed.

**Found by.** An independent check of the clients and the apps, on real processes.

**How it showed.** "Revoke this phone" failed, and the grant stayed live, if the coordinator worked offline, had only the reserve of her allowance left, or could not renew the volunteer's role. `POST /v1/revocations` worked on the same phone.

**Cause.** For a stolen phone the app asked for a replacement, which makes the ticket first, and fell back to a plain revocation only if that was partial.

**Fix.** For a stolen phone it falls back whenever the replacement has failed and saved nothing, and says why there is no ticket.

**Test.** `TestTheAppRevokesAStolenPhoneThoughNoTicketCanBeMade`, in e2e/field.

**Cost.** The new phone must then be invited separately, and does not take over the old one's tasks. For a broken phone the app still shows the refusal, since that can wait.

**Attempts to break it.** An independent check revoked, offline, a phone that had a second role, and another that the founder had revoked since the preview. Both times the app revoked it, and said why there was no ticket.
