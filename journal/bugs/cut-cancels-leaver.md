# cut-cancels-leaver: a thief's revocation cancels a leaver's work without asking

**Status:** open.

**Found by.** Reading, in the independent check that found [late-submit-cancels-leaver](late-submit-cancels-leaver.md). The test confirms it.

**How it shows.** A thief gives a volunteer a further grant. She writes under it, and leaves with `revoke --keep-all`. A revocation that cuts the thief off before that grant cancels her write. Had she stayed, it would have been refused until confirmed.

**Cause.** `bystanders`, in internal/author, lists only keys that keep a live grant.

**Left to try.** No fix has been tried. For a key with no live grant, ask whether one of its revoked grants outlasts the cut. That refuses more revocations, so every search that revokes has to be run with it.

**Test.** `TestBugACutThatCancelsALeaversWorkMustBeConfirmed`, in internal/node.
