# hidden-marks: a proposal read "keep nothing", while a hidden mark let the thief write on

**Status:** fixed.

**How it showed.** One founder's key drafted a steward's revocation with a mark that never comes, at the greatest seq. It read like an honest one, and the steward went on writing live rows in that group.

**Cause.** An operation's description left out its marks, and nothing checked that they had come.

**Fix.** Proposals and `explain` show every mark, with its group, author and seq. The review of a proposal warns of a mark that this replica lacks, and `cosign` and `submit` stop at that. See [backdated-proposal](backdated-proposal.md).

**Test.** `TestAMarkThatNeverComesIsShownAndRefused` in proposal_test.go, and internal/cli/testdata/proposals.txtar. With the check in `SubmitProposal` switched off, the first fails with "submitting it gives the error <nil>". The first reproduction now passes.

**Cost.** The API's descriptions have a new field, `marks`.

**Attempts to break it.** An independent check found the same hole as in backdated-proposal: with only a key, the doctored revocation was signed after a warning. A revocation with marks is now signed only after a review on a replica, or by force. Marks in a group that the revoked grant does not cover were tried too: see [marks-in-another-group](marks-in-another-group.md).
