# returning-row-adds-up: a hidden row that returns is added to one that an offline device has entered under its key

**Status:** open.

**Found by.** A comparison of the documents with earlier ones.

**How it showed.** A cascade removed 400 of water. An offline phone entered the water again with 5, while two founders dropped the foreign key. The row showed 405, and the insert was listed as `entered_again`.

**Cause.** Where several founders drop a constraint, or a `CHECK` is loosened, hidden rows are promised to return. The device that makes the change cannot know that a key has been used again.

**Fix.** None for those changes. A sole founder's drop brings no row back, and [its delete](../adjustments.md) now spares the new row. The submitter could delete such rows too, but the signers are told that they return. The phone could end the old life as it enters the new one, but revoking a thief must bring back what the thief's cascade removed. Neither was built.

**Test.** `TestBugARowThatReturnsIsNotAddedToOneThatWasEnteredOffline`.

**Cost.** None.

**Left to try.** Under a new rules number, an insert could name the lives that its writer saw hidden, and end them in any catalog that has lost a constraint of the insert's own.
