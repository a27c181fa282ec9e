# late-submit-cancels-bystander: submitting a thief's revocation cancelled a member's work that no signer had seen

**Status:** fixed.

**Found by.** An independent check of the fix of [late-submit-cancels-in-silence](late-submit-cancels-in-silence.md).

**How it showed.** A thief gave a volunteer a further grant. The founders signed the thief's revocation while that grant was unused. The volunteer then wrote under it, and `submit` cancelled the write with no word.

**Cause.** A proposal that descends from some of the work that it cancels was taken to be meant for all of it.

**Fix.** Such a proposal is still in doubt if it cancels work that it does not descend from, by another key that stays a member.

**Test.** `TestALateRevocationOfAThiefNeedsForceOnlyIfAMemberWouldLoseUnseenWork`, in internal/core/ledger.

**Cost.** The founders then need `force`.

**An independent try at breaking it.** Work in the root, in a group, and by a leaver; the last showed late-submit-cancels-leaver.
