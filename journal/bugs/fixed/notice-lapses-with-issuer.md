# notice-lapses-with-issuer: a revoked key could read the root again for a time when the device that gave notice of it was revoked

**Status:** fixed.

**Found by.** An independent check of the fix of [notices-cross-groups](notices-cross-groups.md). The first form of notices had held this.

**How it showed.** A coordinator revoked a volunteer, and a device of another group heard of that. The coordinator was then retired, with a cut that kept the revocation. That device let the volunteer read the root again,
until a new notice reached it from another superior that followed the group. The same happened if the coordinator was suspended in the root.

**Cause.** A notice fell with its issuer's grant, since an outsider cannot tell a true one from a thief's false one: it holds the same in both cases, but for hashes that it cannot open. The revoker can tell, but its revocation did not say.

**Fix.** A revocation in the root lists the notices that it keeps (ledger/keptnotices.go). The revoker lists those that its own log will bear out, of every issuer whose grant it ends or cancels. It also works out the ids of the notices that the revoked key gave of its own revocations, so it need not have heard them.
A notice outlasts its issuer's grant while every revocation that ends the grant lists it, as cuts intersect. A follower can still override it in a later round. A suspension no longer ends notices, since a key that is suspended in the root can still revoke in its group.
The review of a proposal warns of a listed notice that it cannot confirm.

An earlier, partial fix stays: a sender holds back its list while it owes a member notices, for at most 2 seconds in any 10. That serves the notices which no revocation lists. Those are the ones that a key gave of *another's* revocation, if its revoker has not heard them
or it falls by its granter's suspension, and all of a key's if its revoker cannot pay for the list, which warns. Nobody has then vouched for the notice, so it cannot be told from a thief's.
The first kind matters only if the revocation's own author gave no notice that has arrived.

**Test.** `TestANoticeOutlastsItsIssuerIfItsRevocationIsKept` in internal/core/ledger/keptnotices_test.go fails without the fix with "the revoked volunteer may read again from a replica that had heard of its revocation".
It is the old reproduction, but for a retirement that the lead's device plans: one that is signed by hand with no list is just what `TestARevokedThiefsNoticesFall` has.
The tests beside it have a witness, a suspension, second revocations, five kinds of false notice and a revoker that cannot pay. `TestARevokedMemberStaysOutWhenItsRevokersRetirementComesInAFile` in notices_test.go has real devices and a restart.

**Cost.** The format of a revocation changes: it has one more byte, and 16 for each notice, up to 256 KiB. A suspended thief's false notices last until it is revoked, like those of any other thief.
A thief who outranks an issuer can list that one's false notices in a revocation. They last while that stands, or until the issuer is revoked again.

**Attempts to break it.** An independent check ran twelve orders of retirements, cuts, withdrawals and kills on real devices, and the revoked volunteer never read. But a reinstated one was locked out again once the lead who had withdrawn its revocation was retired, and a folder of the build before, if it held a revocation, was taken for damaged and cut there, since no version had been raised.
