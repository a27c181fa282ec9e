# crowded-witness-lets-revoked-read: a witness whose room for notices is full says nothing of later revocations

**Status:** fixed.

**Found by.** An independent check with crafted operations, on real processes.

**How it showed.** A stolen coordinator made four revocations with made-up lists, and the founder repeated each in a notice of 64 KB. The thief was revoked. A volunteer who was revoked later could still read the root from another group's device, against P130.
So it was after 520 ordinary revocations. And a stolen lead who turned verdicts back and forth had the founder correct itself until it had no room even for its own revocations.

**Cause.** A chain of notices has a fixed size, and never sheds one.

**Fix.** In part, twice. The fix of [unsynced-recruit-locked-out](unsynced-recruit-locked-out.md) had made this 128 times cheaper, so a notice repeats no more entries than the cut could keep grants and withdrawals (`keptInNotice` in ledger/notice.go).

An issuer now also charges each notice to the author of its revocation, and lets no author have more than is still free (ledger/noticequota.go). A notice that a revocation stands pays in advance for the one that takes it back, and to say it again is charged again.
So one key, whether it revokes without end or has its verdicts turned, silences a witness only about its own revocations. The room is four times as large, so that an honest author's share is 1,536 notices. An issuer that has no room logs a warning.

What is left: an author's 1,537th revocation in a group, about the 3,000th of all authors, and a thief with a dozen or so keys that can revoke, as a lead's puppets can. A lead can also spend an honest author's share, by turning the verdicts on its revocations.

**What was tried.** The shares were built, and the rest only reasoned.
If a later round replaced an issuer's earlier notice, a thief with that issuer's key could erase the true notices that its revoker means to keep. A notice that a revocation does not stand must stay for as long as any replica may hold the opposite, so cancelled revocations would still fill the room.
A share for each branch of the tree of grants would stop the puppets, but would silence the honest coordinators under the same lead with them.
To win the room back from a thief seems to need a list that its issuer signs afresh and that replaces all before it, as a certificate revocation list does. Even that list would have a last entry: a bounded list cannot tell every set of revoked grants from the live ones.

**Fix.** [Membership is in the root](../../membership-in-the-root.md), and notices are gone. Every device holds the revocation itself. Under rules 1 an outsider accepts no grant that was made in another group.

**Test.** `TestALeadsPuppetsCannotKeepAnOutsiderFromHearingOfARevocation` in internal/access/outsider_test.go.

**Cost.** A thief can have every device keep 32 MiB of notices, where it was 8, and can make the list in its own revocation four times as long. No format has changed.

**Attempts to break it.** An independent check's 1,400 revocations by one coordinator were all passed on, across kills of the witness and of the reader. But a notice that takes another back is charged although it was paid for. So 700 are too many if their author is revoked with no work kept and then reinstated, and 400 if that happens twice, which the build before the shares withstood. That is [fixed](undone-retirement-spends-notices.md).
