# confirmed-answer-changes: a device that cannot know of a term can still change a procedure's answer, with no force

**Status:** open.

**Found by.** The model check of the handover, and an independent reading of the promises.

**What is fixed.** Two superiors who were apart could each make a group's first appointment. And a revoker or a founder who had not heard of a term could have its calls decided again.
[The first is now refused, and the second halts the group](../unheard-terms.md). The tests in internal/testing/acceptance/claims/unaware_test.go show that.

**How it still shows.** Each of these can give one task twice.

- A disk is rolled back, nobody notices, and that device votes in a handover that the witness takes no part in.
- Two devices that are apart each make the first grant of one group, and a first appointment follows on each side.
- By reading: a revoker who lacks a term revokes both its decider and its witness, and someone grants one of them the role again and hands over. No live operation then shows the loss.

**Cause.** Two quorums must meet in a device that remembers. Before a group exists, it has no device.

**Why the first has no fix.** Take two histories. In one the witness is lost, and the decider has only been switched off. In the other the witness is cut off, and the decider has been rolled back to before a witnessed decision.
The appointer and the decider hold the same bytes in both, and no other device need be in reach. The promise has a handover succeed in the first history, so it succeeds in the second. To ask for the witness in every handover would give the same outcome a flag, and break that promise.

**Why the second is open.** Only the founder could settle who has opened a group. [Asking the founder lost](../unheard-terms.md), since most groups would then need the flag.

**Test.** `TestBugADeciderThatIsRolledBackVotesAWitnessedDecisionAway` in internal/decide and `TestBugTwoSuperiorsWhoEachOpenAGroupGiveATaskTwice` in internal/testing/acceptance/claims are expected to fail.
