# late-submit-cancels-in-silence: submitting a leaver's revocation cancelled work that had come since the draft

**Status:** fixed.

**Found by.** An independent check of revocations, on real processes.

**How it showed.** The founders signed a steward's retirement while it cancelled nothing. The steward then wrote a row and enrolled a volunteer. `submit` cancelled both, and printed only "Submitted".

**Cause.** Only a schema change was checked for what it would cancel.

**Fix.** A revocation or a withdrawal is in doubt if it would cancel work here and descends from none of that work. `submit` then needs `force`, and `cosign` stops.

**Test.** `TestHonestWorkIsCancelledOnlyWhenSomeoneAsksForThat`, in internal/core/ledger, a seeded search of revocations, moves and late proposals by revokers who hear only some groups.

**Cost.** A proposal does not say whether it is for a leaver or a thief, and one in the root descends from no work in a group. So the founders also need `force` for a thief who has worked only in groups, or only since the draft.

**Not chosen.** Comparing the time at which work was received with the proposal's time misses a drafter who was out of date, and rests on two clocks.

**Attempts to break it.** An independent check found [late-submit-cancels-bystander](late-submit-cancels-bystander.md).
