# hidden-spares: a proposed policy could exempt writes that its drafter had signed in advance

**Status:** fixed.

**How it showed.** A volunteer signed a report that a stricter policy would forbid, and kept it. The proposal for that policy listed the report as spared. Its review gave no warning, so the founders would have signed, and the report would have stood whenever it was sent.

**Cause.** The list that [unmarked-leftovers](unmarked-leftovers.md) brought in was shown, but was not checked against the replica, as marks are.

**Fix.** The review warns of a spared operation that the replica lacks, and so `cosign` and `DB.Cosign` refuse. `submit` does not, since the founders have signed by then, and most replicas never hold honest leftovers.

**Test.** `TestAReviewWarnsOfASparedWriteThatTheReplicaLacks` in internal/core/ledger/policy_test.go. It fails without the fix with "the signers are not warned".

**Cost.** A founder whose replica lacks honest leftovers must review the proposal on one that has them, draft it again, or use `--force`.

**Attempts to break it.** An independent check hid one unseen write among three honest leftovers, also in a change that has no policy. The review warned both times. It does not warn of a spared write that the replica already shows, which the change would also keep by descending from it.
