# both-seem-revoked: two reinstated devices that each take the other for revoked do not sync until a third brings the news

**Status:** open.

**How it showed.** Both were revoked, and each has heard only of the withdrawal of its own revocation. Linked to each other alone, neither gets anything.

**Cause.** This is what is left of [withdrawn-meets-newcomer](withdrawn-meets-newcomer.md), with the three cases that it lists. A device shows its credentials to no key that it knows as revoked.

**Fix.** None. Whichever spoke first would show a key that it believes stolen some operations from after that key's revocation, which is promised never to happen.

**Test.** `TestBugTwoDevicesThatTakeEachOtherForRevokedNeverSync` in internal/testing/sim/bug_both_seem_revoked_test.go is expected to fail.

**Cost.** None.

**Attempts to break it.** None yet.
