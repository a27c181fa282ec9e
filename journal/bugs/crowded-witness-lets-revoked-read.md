# crowded-witness-lets-revoked-read: a witness whose room for notices is full says nothing of later revocations

**Status:** open.

**Found by.** A tester with crafted operations, on real processes.

**How it showed.** A stolen coordinator made four revocations with made-up lists, and the founder repeated each in a notice of 64 KB. The thief was revoked. A volunteer who was revoked later could still read the root from another group's device, against P130.
So it was after 520 ordinary revocations. And a stolen lead who turned verdicts back and forth had the founder correct itself until it had no room even for its own revocations.

**Cause.** A chain of notices has a fixed size, and never sheds one.

**Fix.** In part. The fix of [unsynced-recruit-locked-out](unsynced-recruit-locked-out.md) had made this 128 times cheaper. A notice now repeats no more entries than the cut could keep grants and withdrawals (`keptInNotice` in ledger/notice.go).
So a coordinator needs over 500 revocations again. A lead can still use long lists, once a puppet of its has written thousands of operations.

**What was tried.** The rest was only reasoned.
If a later round replaced an issuer's earlier notice, a thief with that issuer's key could erase the true notices that its revoker means to keep. A notice that a revocation does not stand must stay for as long as any replica may hold the opposite, so 500 cancelled revocations would still fill the room.
A share for each author does not stop a lead, who has any number of puppets and can turn the verdicts on honest revocations. A whole fix seems to need a list that its issuer signs afresh and that replaces all before it, as a certificate revocation list does.

**Test.** `TestBugAWitnessOfManyRevocationsIsSilentAboutTheNext` in internal/core/ledger/bug_crowded_witness_lets_revoked_read_test.go is expected to fail. `TestMadeUpListsDoNotFillAWitnessesRoom` in notice_test.go fails without the partial fix.

**Cost.** None known.

**Attempts to break it.** None yet.
