# returning-row-adds-up: a hidden row that returns is added to one that an offline device has entered under its key

**Status:** fixed by [the standard raise](../../standard-raise.md), since no build writes under the earlier rules any more. What a release has already signed [keeps its meaning](../../../docs/upgrading.md), and the expected failure is gone. Until then the bug was open under rules 2, and fixed under rules 3.

**Found by.** A comparison of the documents with earlier ones.

**How it showed.** A cascade removed 400 of water. An offline phone entered the water again with 5, while two founders dropped the foreign key. The row showed 405, and the insert was listed as `entered_again`.

**Cause.** Where several founders drop a constraint, or a `CHECK` is loosened, hidden rows are promised to return. The device that makes the change cannot know that a key has been used again.

**Fix.** Under rules 3 the new insert [parts from the hidden life](../../ties-and-partings.md), and names the constraints that hide it. The life stays hidden in any catalog that lacks one of those.
What someone writes to the old row while it has returned is listed as `stranded`.

**Test.** partings_test.go in internal/testing/acceptance/rows.

**Cost.** An insert of a key that has a hidden life takes 16 bytes more for each constraint, and reads the key's lives.

**What is still open.** An insert that is signed under rules 2 has no partings: `TestBugUnderRulesTwoARowThatReturnsAddsUp`. That fold is frozen, and neither writer can refuse just the write that goes wrong.
The phone has not heard of the drop, so it would have to refuse every use of a key that a cascade has emptied. The submitter has not heard of the insert, and a raise just before the drop does not reach the phone either.
The phone could delete the old life as it enters the new one, but revoking a thief must bring back what the thief's cascade removed.

**Nothing is left to try.** The submitter could refuse while it knows of any hidden row. But a phone can make both the cascade and the new row unheard, so it would have to refuse every drop and every looser `CHECK`.
It could name no way out, since a device that has not heard of a raise writes under rules 2 for ever. The sum is listed, and one call recounts it.

**An independent try at breaking it.** Drops and rewordings against offline inserts, moves and revocations; a parting that arrives after the change hides a life that was showing, even after a mere tightening (late-parting-hides-shown-life).
