# old-lifting-unheard: after 256 later withdrawals, a device does not hear that its revocation is in force again

**Status:** open.

**How it showed.** A lead withdrew a coordinator's revocation, made 256 more withdrawals, and was revoked. The coordinator may then read only up to its own revocation, which it
has seen lifted. So it is refused and is not synced, but goes on taking writes that are cancelled everywhere else.

**Cause.** [revived-revocation-unheard](revived-revocation-unheard.md) looks only at the latest 256 withdrawals, and the latest 256 revocations that do not stand.

**Fix.** None. Without a limit, a thief's barriers would all be read and judged again at every change of the grants, under the step's lock.

**Test.** `TestBugALiftingIsForgottenAfterManyWithdrawals` in internal/core/ledger/bug_old_lifting_unheard_test.go is expected to fail, with "the coordinator may read up to 5".

**Cost.** None known.

**Attempts to break it.** None yet.
