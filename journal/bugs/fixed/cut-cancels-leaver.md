# cut-cancels-leaver: a thief's revocation cancelled a leaver's work without asking

**Status:** fixed.

**Found by.** Reading, in the independent check that found [late-submit-cancels-leaver](late-submit-cancels-leaver.md). The test confirmed it.

**How it showed.** A thief gave a volunteer a further grant. She wrote under it, and left with `revoke --keep-all`. A revocation that cut the thief off before that grant cancelled her write. Had she stayed, it would have been refused until confirmed.

**Cause.** `bystanders`, in internal/author, listed only keys that had a live grant which outlasts the cut.

**Fix.** A revoked grant that outlasts the cut counts too. That mended a second case, which nobody had seen: a thief revokes a member and plants a grant in place of the old one. The thief's revocation brings the old grant back, so the victim stays a member, and yet lost work with no confirmation.

**Test.** `TestACutThatCancelsALeaversWorkMustBeConfirmed`, in internal/node. The story replaced-grant.txt, in internal/testing/scenario, has the second case: it now expects the refusal, and then confirms.

**Cost.** A revocation also needs confirming if the thief had enrolled a key that was revoked earlier, and that key has written since.

**An independent try at breaking it.** The same, by `revoke` and by `recut`; each was refused until confirmed.

**An independent try at breaking it.** A dry run of a revocation, and a move of a cut, over a leaver's work; both warned, and the move was refused without confirmation.
