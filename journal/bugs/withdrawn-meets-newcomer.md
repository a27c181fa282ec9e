# withdrawn-meets-newcomer: a device whose revocation was withdrawn and a newcomer who has heard only of the revocation never sync with each other

**Status:** open.

**How it showed.** The two are linked, and neither gets anything until a third device brings one of them the news. A revocation that has fallen with its
author's grant should do the same.

**Cause.** The reinstated device has no later grant to show. The newcomer shows its own to no key that it knows as revoked, since they were made after the
revocation.

**Fix.** None. This is what is left of [reinstated-meets-newcomer](reinstated-meets-newcomer.md). Credentials would have to carry the withdrawal, or the
revocation of the revoker, and the sender would have to judge those without their ancestors. That was not built.

**Test.** `TestBugADeviceWhoseRevocationWasWithdrawnAndANewcomerNeverSync` in internal/testing/sim/bug_withdrawn_meets_newcomer_test.go is expected to fail.

**Cost.** None.

**Attempts to break it.** None yet.
