# tie-launders-thiefs-value: a thief's value outlasted the thief, in a tie

**Status:** open.

**Found by.** An independent attempt to break adjustments, on real processes.

**How it showed.** A nurse and a thief entered one guest. The office tightened a `CHECK`, and then revoked the thief. The guest kept the thief's dose, with no conflict.

**Cause.** Nothing made a tie lapse with the write whose value it repeats.

**Fix.** A tie is anchored on that write, or on its author, since only such an anchor can give an earlier time. After the revocation the honest life is hidden and listed.

**Test.** `TestATieLapsesWithTheThiefWhoseValueItRepeats`.

**Cost.** A tie that lapses can [split a row of two honest lives](lapsed-tie-splits-honest-row.md).

**What is left.** The tie stays if the cut keeps another of the thief's writes to the row that is later than the honest one. It also stays if the life whose value showed is hidden later, and not cancelled, and a tie's NULL then shows.
`TestBugNoRowShowsAValueThatOnlyATieGivesIt` shows the second. Left to try: list the replaced write as a conflict while a tie is the winner of its cell.

**An independent try at breaking it.** A thief's insert or update over two honest lives; no stolen value stayed, but it showed lapsed-tie-splits-honest-row.
