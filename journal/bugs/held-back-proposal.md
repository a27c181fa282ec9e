# held-back-proposal: a thief who signs a new policy last can hold it back, and cancel the writes made meanwhile

**Status:** open.

**How it showed.** An honest founder signed a stricter policy that cancelled nothing. A stolen founder's key signed last, waited until a volunteer had reported under the old policy, and sent it as an ordinary operation. The report was cancelled. A signer whose own replica is out of date is misled in the same way.

**Cause.** A policy change bars the forbidden writes that are concurrent with it, however late it comes. `submit` checks for that, but a peer need not use `submit`.

**Fix.** None, beyond the checks of `submit` and of the dry run. The harm is limited to writes that the signed text forbids, and `/v1/changes` reports each as cancelled. Founders can avoid it by letting a device that they trust sign last and submit.

**Why no fix is possible under rules 1 and 2.** Take two histories. In the first, the thief signs last, waits while a volunteer writes, and then sends the change. In the second, the third founder is honest, and signs and submits at once on a device that stays offline until the volunteer has written. Every replica ends with the same operations in both, byte for byte, and gets them in the same order and at the same times. The tables are a function of that set. The second history must cancel the write: [the guarantees](../../docs/guarantees.md#concurrent-writes) promise it, and otherwise any thief would escape a new policy for good by leaving it out of its past. So the first cancels it too.

No other way of signing helps. A further round, such as a last signature by the drafter, has a last party too, who may be the thief, and no replica knows which founder is honest. An expiry by the replicas' clocks would split those that get the change before it from those that get it after, and one by the operations' own times or depths would spare the thief's writes, which claim what they like.

**Tried again** under rules 2, with membership in the root, accepted grants and explicit cuts. The test fails as before. None of those bears on when a signed policy is sent. A succession does not help either: the held-back proposal has a whole threshold of the founders in its own past.

**Left to try.** The two histories are the same only because a signature cannot be taken back. A founders' operation could void a proposal by its id, which its signers know, whether or not the proposal has come.
That changes what is live, and so needs rules 3. It was not built.

**Test.** `TestBugAPolicyThatIsHeldBackPastItsSignersRetirementCancelsNothing`, in internal/core/ledger, is expected to fail. `TestAWriteThatAHeldBackPolicyCancelsIsReportedAndStaysInTheHistory` in internal/testing/acceptance/members/stated_limits_test.go holds what is safe.

**Cost.** None known.

**Attempts to break it.** An independent check looked for a design that it missed, on paper only, and found none. The two histories are indeed the same to every replica. A change in two steps, announced first and in force later, has a second step that can be held back just as well. Barring only the writes that a later revocation disowns, or letting the founders spare a write afterwards, would tell the two histories apart only by a person's word, and the first breaks the promise about concurrent writes.

An independent check asked whether a succession helps. To retire the thief does not void what it holds, whose past lacks the succession. A succession that cancelled such operations would cancel an honest submitter's too, and would give the tie that [succession.md](../succession.md) avoids. The argument stands.
