# reused-key-inherits-children: a key whose only insert was cancelled inherits its children and counts when it is used again

**Status:** open.

**How it showed.** A thief enters a shelter, and honest people stock it. It goes with the thief's revocation. Somebody enters another shelter under that key, and the stock shows there, though a key that is used again is promised to inherit no children.
Honest additions to its counters come back too, so the insert shows more than it wrote. At b834b71 the stock stayed hidden.
The outside check found the same under `ON DELETE SET NULL`, where a child that read NULL points at the new row. Its story is "a key that only a thief had used is used again".

**Cause.** Under [the new rule for stamps](../stamps-and-theft.md), a row that lacks only its insert has not been ended, and the next insert ends nothing.

**What was tried.** It was only reasoned about. The insert could carry the cause that the first insert is cancelled. That holds for good after a theft, so it would end the honest work of every device that entered the same key without having heard of the thief.
That is [cancelled-write-loses-delivery](cancelled-write-loses-delivery.md) and [planted-key-hides-children](planted-key-hides-children.md) again. Nor can the fold tell the same shelter, typed in again, from another. A cure has to end just the children that were made under the cancelled insert, so a reference would have to name its parent's insert, and not a number.

**Why the fix stays.** The old bugs were worse: any volunteer could make honest rows and deliveries vanish for good. Here nothing is lost, only honest work comes back, and a delete or a recount removes it.

**Test.** `TestBugAKeyWhoseOnlyInsertWasCancelledInheritsChildren` in bug_reused_key_inherits_children_test.go, which is expected to fail. `withoutInherited` excuses the counts from the search against the model.
`TestHonestWorkOnAThiefsRowComesBackWhenTheRowIsEntered` and the story mistaken-revocation.txt hold the present behaviour, and must change with any cure.
