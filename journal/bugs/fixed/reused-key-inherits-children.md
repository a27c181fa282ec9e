# reused-key-inherits-children: a key whose only insert was cancelled inherits its children and counts when it is used again

**Status:** fixed.

**How it showed.** A thief enters a shelter, and honest people stock it. It goes with the thief's revocation. Somebody enters another shelter under that key, and the stock shows there, though a key that is used again is promised to inherit no children.
Honest additions to its counters come back too, so the insert shows more than it wrote. At b834b71 the stock stayed hidden.
The outside check found the same under `ON DELETE SET NULL`, where a child that read NULL points at the new row. Its story is "a key that only a thief had used is used again".

**Cause.** A row that lacked only its insert had not been ended, and the next insert ended nothing. A reference named a number, which did not tell one insert from another.

**Fix.** An insert says whether its writer knew that the key had been used. If so, the counters start there, and a reference holds only if it names a live insert. Work under a concurrent insert of the same key names that one, and stays. [Stamps and theft](../../stamps-and-theft.md) has the whole rule.

**Test.** `TestAKeyWhoseOnlyInsertWasCancelledInheritsNothing` in retyping_test.go, which shows the old stock without the fix, the story mistaken-revocation.txt, and the outside check's story. The search against the model no longer excuses inherited counts.

**Cost.** The format of a change, as that page says. Honest work on a row that only a thief had inserted no longer comes back when somebody types that row in again. It goes with the row, as docs/guarantees.md says.

**Attempts to break it.** An independent check read the rule and the writer, and found nothing beyond what the entry admits. The search under [live-thief-parts-retypers](live-thief-parts-retypers.md) holds the fold to that rule, with crafted references.
