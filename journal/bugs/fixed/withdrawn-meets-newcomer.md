# withdrawn-meets-newcomer: a device whose revocation was withdrawn and a newcomer who had heard only of the revocation never synced with each other

**Status:** fixed.

**How it showed.** The two were linked, and neither got anything until a third device brought one of them the news. So it was when the revocation had fallen with its
author's grant, and when the withdrawn revocation was that of the device's granter.

**Cause.** The reinstated device has no later grant to show. The newcomer shows its own to no key that it knows as revoked, since they were made after the
revocation. This is what [reinstated-meets-newcomer](reinstated-meets-newcomer.md) left.

**Fix.** Credentials also carry the withdrawals and revocations that lifted a revocation of the device's grant, or of one above it. The sender checks that such a one would be live and allowed,
and then works out the key's access without the revocations that it lifts. Whoever signed it could as well have made the key a new grant, so this trusts nobody further.
The key stays out if any other revocation stands or would come back, or if what it shows would itself cancel its grant.
Three rare cases still wait for a third device, since the sender cannot judge them: the revoker fell by a proof, the cut of the revoker's revocation is not held, or the lifters exceed 32 operations or 256 KiB.
Those were found by reading, and one has a test. They are open, with [both-seem-revoked](../both-seem-revoked.md).

**Test.** `TestADeviceWhoseRevocationWasLiftedSyncsWithANewcomer` in internal/testing/sim/opening_test.go. Its first case is the first reproduction, with 30 s in place of a minute. Without the fix all three
fail with "neither has anything of the other's". `TestOnlyWhatWouldLiftEveryRevocationLetsARevokedKeyRead` in internal/core/ledger/access_test.go has eight ways in which a revoked key must stay out.

**Cost.** A reinstated device shows those operations to any insider that refuses it, also to one of another group.

**Attempts to break it.** An independent check compared what a shown lifter allows with what the ledger allows once it holds that operation, in
9,604 random histories of revocations and withdrawals among six keys, without groups. Four let a revoked key read: see
[shown-lifter-cancels-withdrawal](shown-lifter-cancels-withdrawal.md). Of the 522 in which the key was reinstated, 22 still kept it out, and 36 do with that
fix. They wait for a third device, as in [both-seem-revoked](../both-seem-revoked.md).

Marks were only read. One is taken to keep all of its key's earlier operations, whatever their branch, so a forker's grant may count on a peer that has not
heard of the forker's revocation. That peer would honour a new grant of the forker's as well.
