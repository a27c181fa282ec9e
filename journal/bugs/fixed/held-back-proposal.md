# held-back-proposal: a thief who signs a new policy last can hold it back, and cancel the writes made meanwhile

**Status:** closed. No replica can tell such a policy from an honest one, so the writes that it cancels are listed, and can be applied.

**How it showed.** An honest founder signed a stricter policy that cancelled nothing. A stolen founder's key signed last, waited until a volunteer had reported under the old policy, and sent it as an ordinary operation. The report was cancelled. A signer whose own replica is out of date is misled in the same way.

**Cause.** A policy change bars the forbidden writes that are concurrent with it, however late it comes. `submit` checks for that, but a peer need not use `submit`.

**Fix.** Under rules 3, a succession that retires a key *disarms* each policy barrier that is concurrent with it, unless a succession that is concurrent with the first comes before or after that barrier. A disarmed barrier bars nothing. The rule reads only which schema changes descend from which, so it is a function of the set of operations.

A policy that the thief sends while it is still a founder cancels as before, for the reason below. The harm is limited to writes that the signed text forbids, and `/v1/changes` reports each as cancelled.

**Why no fix is possible before the retirement, or under rules 1 and 2.** Take two histories. In the first, the thief signs last, waits while a volunteer writes, and then sends the change. In the second, the third founder is honest, and signs and submits at once on a device that stays offline until the volunteer has written. Every replica ends with the same operations in both, byte for byte, and gets them in the same order and at the same times. The tables are a function of that set. The second history must cancel the write: [the guarantees](../../../docs/guarantees.md#concurrent-writes) promise it, and otherwise any thief would escape a new policy for good by leaving it out of its past. So the first cancels it too.

No other way of signing helps. A further round, such as a last signature by the drafter, has a last party too, who may be the thief, and no replica knows which founder is honest. An expiry by the replicas' clocks would split those that get the change before it from those that get it after, and one by the operations' own times or depths would spare the thief's writes, which claim what they like.

**Tried again** under rules 2, with membership in the root, accepted grants and explicit cuts. The test fails as before. None of those bears on when a signed policy is sent. A succession does not help either: the held-back proposal has a whole threshold of the founders in its own past.

**The designs that lost.**

| design | why it lost |
| --- | --- |
| Disarm only what the retired key has signed | The seal is outside the id. Two replicas can hold copies with other co-signers, and would split |
| The founders void a proposal by its id | The drafter of the succession does not know what the other founders have signed. Where it does, it cannot tell a held-back policy from one on an offline device, so the cost is the same |
| Shield only the writes in the succession's past | The thief waits longer, and cancels those after it |
| Every concurrent succession disarms, with no exception | A thief who holds back a *succession* would disarm every later policy, and bring back all that those had barred |
| Any succession that descends from the barrier arms it | The next honest succession would cancel the work after all |

**Test.** internal/core/ledger/disarmed_test.go has `TestAPolicyThatIsHeldBackPastItsSignersRetirementCancelsNothing`, the same story under rules 2, and random histories against the slow model, with past views, restarts and speculation (120 seeds were run). `TestAWriteThatAHeldBackPolicyCancelsIsReportedAndStaysInTheHistory` in internal/testing/acceptance/members/stated_limits_test.go holds what is safe.

**Cost.** An honest policy that is concurrent with a retirement is disarmed too. It binds every writer who has seen it, but a liar can leave it out of its past until the founders change a policy again. `submit` refuses either half of such a pair unless it is forced, and every replica raises `disarmed_policy` for as long as that lasts.

**Attempts to break it.** An independent check looked for a design that it missed, on paper only, and found none. The two histories are indeed the same to every replica. A change in two steps, announced first and in force later, has a second step that can be held back just as well. Barring only the writes that a later revocation disowns, or letting the founders spare a write afterwards, would tell the two histories apart only by a person's word, and the first breaks the promise about concurrent writes.

An independent check asked whether a succession helps. To retire the thief does not void what it holds, whose past lacks the succession. A succession that cancelled such operations would cancel an honest submitter's too, and would give the tie that [succession.md](../../succession.md) avoids. The argument stands.

**An independent try at breaking it.** Sent a held policy before and after its signer's retirement, and ran 215 random histories with two active founders, policies, retirements and kills; the writes came back, and hashes and verify agreed, also in the 25 that ended with a disarmed policy.

**Would waiting or a refusal do?** No. A replica that refused a late policy would split from one that got the policy before the write. To hold each write until no signed policy can be outstanding would take word from every founder, the thief included.

**The remedy.** An independent check showed that to retire the thief brings nothing back in the natural order, in which the founders first see the policy. Nor does it if the thief was retired under rules 2.
So each write that only a policy change cancels is now the conflict `barred`. The founders loosen the policy, or use their own right, and apply it. The application counts once, and only while the write's grants uphold it.

We expected that to need only the list. But a barred write was a leftover, which its device offered to nobody, so no other replica could list it or name it in a settlement.
It is now wanted. That gives a thief nothing new, since any live descendant already carried it, and its allowance pays for it. It also ended the refusal of a default cut over such a write.
A marker cannot be a delete, so the dismissal of a barred delete is a copy of the row's insert.

`TestTheFoundersGetBackAWriteThatAHeldBackPolicyCancels`, barred_test.go in internal/testing/acceptance/rows and `TestBarredWritesInCrowdedHistories` test that.
