# tie-launders-thiefs-value: a thief's value outlasted the thief, in a tie

**Status:** fixed.

**Found by.** An independent attempt to break adjustments, on real processes.

**How it showed.** A nurse and a thief entered one guest. The office tightened a `CHECK`, and then revoked the thief. The guest kept the thief's dose, with no conflict.

**Cause.** A tie was a copy of the value that the row showed, signed by an honest device. Nothing made the copy lapse with the original.

**What failed.** The tie was first anchored on the write whose value it repeated. It still stayed if the cut kept another of the thief's writes, or if the life whose value showed was hidden later.
And when it did lapse, it could [split a row of two honest lives](lapsed-tie-splits-honest-row.md).

**Fix.** Under rules 3 [a tie has no value](../../ties-and-partings.md). Under rules 2 the writer makes no tie, and refuses the request that would need one. The code that copied values is deleted.

**Test.** `TestNoRowShowsAValueThatOnlyATieGivesIt`, `TestATieKeepsNoValueOfAThiefWhoseEarlierWriteIsKept`, `TestUnderRulesTwoARequestThatNeedsATieIsRefused` and `TestATieLapsesWithTheThiefWhoseValueItRepeats`.

**Cost.** A new field, and a refusal under rules 2. The ties that earlier builds have signed are ordinary updates, and keep their effect.

**An independent try at breaking the first fix.** A thief's insert or update over two honest lives; no stolen value stayed, but it showed lapsed-tie-splits-honest-row.

**An independent try at breaking it.** Three inserts of one key, a tightened CHECK, and two revocations in turn; the honest value showed after each.
