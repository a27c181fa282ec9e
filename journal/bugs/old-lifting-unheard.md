# old-lifting-unheard: after 256 later withdrawals, a device does not hear that its revocation is in force again

**Status:** fixed.

**How it showed.** A lead withdrew a coordinator's revocation, made 256 more withdrawals, and was revoked. The coordinator may then read only up to its own revocation, which it
has seen lifted. So it is refused and is not synced, but goes on taking writes that are cancelled everywhere else.

**Cause.** [revived-revocation-unheard](revived-revocation-unheard.md) looks only at the latest 256 withdrawals, and the latest 256 revocations that do not stand.

**Fix.** The list is gone. Revocations are indexed by the operation that made the grants which they name, and withdrawals by their revocation (`ledger/barriers.go`). A question about a key reads only the barriers that concern its grant, its revokers' grants and so on upwards, each once, so it needs no cut.

**Test.** `TestALiftingIsRememberedAfterManyWithdrawals` in internal/core/ledger/ended_test.go is the first reproduction. It fails without the fix with "the coordinator may read up to 5".

**Cost.** The first question after a start reads every revocation and withdrawal, and the index has a few bytes for each, cancelled or not. A question about a former member takes time in proportion to the barriers that concern it.

**Attempts to break it.** None yet.
