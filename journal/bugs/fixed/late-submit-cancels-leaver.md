# late-submit-cancels-leaver: submitting a thief's revocation cancelled a leaver's work that no signer had seen

**Status:** fixed.

**Found by.** An independent check of the fix of [late-submit-cancels-bystander](late-submit-cancels-bystander.md).

**How it showed.** As that bug did, but the volunteer left with `revoke --keep-all` before the submission. `submit` cancelled her write with no word.

**Cause.** The review took every key without a live grant for one of the thief's puppets.

**Fix.** It passes over a key only if the proposal revokes it, or if it was a member before the proposal and is none after.

**Test.** `TestALateRevocationOfAThiefNeedsForceIfALeaverWouldLoseUnseenWork`, in internal/core/ledger.

**Cost.** The founders need `force`, also if the unseen work is that of a puppet which was revoked earlier. The review of a proposal that cancels seen work reads all grants once.

**The same mistake elsewhere.** A direct revocation's `Cut.Bystanders` leaves out leavers too: [cut-cancels-leaver](cut-cancels-leaver.md), which this fix does not reach.

**An independent try at breaking it.** With groups, and with a leaver under `--keep-live`; `submit` was refused, and her work stayed.
