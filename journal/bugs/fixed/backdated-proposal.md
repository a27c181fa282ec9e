# backdated-proposal: a proposed policy with stale parents cancelled settled history, and no signer was told

**Status:** fixed.

**How it showed.** A thief, or a device that was out of date, drafted a stricter policy. The co-signer saw only its text, `submit` said nothing, and every earlier write that the policy forbade was cancelled for good.

**Cause.** What a policy change cancels depends on its parents and marks. Nothing showed those, or tried the signed operation out.

**Fix.** A replica can review a proposal: it stages that very operation, reads the effect, and forgets it (`ledger/review.go`). `cosign` does so on its folder's replica or on `--replica`, and stops at a warning. With only a key it shows the parents, depth and marks, and refuses to sign unless it is forced. So does `Cosign` in the Go package. `submit` makes the same check within the save, and refuses unless it is forced. A proposal that uses any grant besides the founders' is refused, since a thief could have that one suspended later.

**Test.** `TestABackdatedPolicyIsFoundOutBeforeItCancelsAnything` and `TestAProposalRestsOnNoGrantButTheFounders` in proposal_test.go, and internal/cli/testdata/proposals.txtar. With the check in `SubmitProposal` switched off, the first fails with "submitting it gives the error <nil>". The first reproduction now passes.

**Cost.** `/v1/proposals/submit` has `dry_run` and `force`, and a policy change needs `force` if forbidden writes have been made since it was drafted. A founder with no replica at hand needs `--force` for a schema change. See also [held-back-proposal](held-back-proposal.md).

**Attempts to break it.** An independent check found that a founder with only a key still signed, after a warning, and that the Go package signed with no check at all. The thief then has no need of `submit`. Both now refuse, which the first test and proposals.txtar check; nobody else has attacked that refusal yet. The independent check also ran a signed file that was held back and imported, which still cancels later writes, and is open as held-back-proposal.
