# backdated-proposal: a proposed policy with stale parents cancelled settled history, and no signer was told

**Status:** fixed.

**How it showed.** A thief, or a device that was out of date, drafted a stricter policy. The co-signer saw only its text, `submit` said nothing, and every earlier write that the policy forbade was cancelled for good.

**Cause.** What a policy change cancels depends on its parents and marks. Nothing showed those, or tried the signed operation out.

**Fix.** A replica can review a proposal: it stages that very operation, reads the effect, and forgets it (`ledger/review.go`). `cosign` does so on its folder's replica or on `--replica`, and stops at a warning. With only a key it shows the parents, depth and marks, and says that nothing has checked them. `submit` makes the same check within the save, and refuses unless it is forced. A proposal that uses any grant besides the founders' is refused, since a thief could have that one suspended later.

**Test.** `TestABackdatedPolicyIsFoundOutBeforeItCancelsAnything` and `TestAProposalRestsOnNoGrantButTheFounders` in proposal_test.go, and internal/cli/testdata/proposals.txtar. With the check in `SubmitProposal` switched off, the first fails with "submitting it gives the error <nil>". The first reproduction now passes.

**Cost.** `/v1/proposals/submit` has `dry_run` and `force`, and a policy change needs `force` if forbidden writes have been made since it was drafted. A founder who signs with no replica at hand, against the warning, can still be misled. Whoever holds a fully signed file can put off submitting it, since no clock bears on validity.

**Attempts to break it.** None yet.
