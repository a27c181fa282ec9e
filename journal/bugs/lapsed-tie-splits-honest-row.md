# lapsed-tie-splits-honest-row: revoking a thief takes an honest amount out of a count

**Status:** open.

**Found by.** An independent attempt to break the fix of [tie-launders-thiefs-value](tie-launders-thiefs-value.md), on real processes. That fix caused it: release d1b82ab3 passes the case below.

**How it showed.** A member entered a key at the gym with 400, the office at the hall with 5, and a thief at the hall with 1. The office deleted the empty gym, and revoked the thief. The count was 5, not 405, and the 400 was listed as `stranded`.

**Cause.** The tie that moved the member's life to the hall was anchored on the last write alone, which was the thief's.

**Fix.** A tie is also anchored on the writes that give other lives the same value, if they are not earlier than the tie. Earlier ties do not count, since they may repeat a thief's value.

**Test.** `TestATieOutlastsAThiefWhoOnlyRepeatedAnHonestValue`.

**Cost.** Up to 16 more anchors in a tie, and a read of each of those writes. No format or rule changes.

**What is left.** The tie still lapses if no honest life has the thief's value. `TestBugRevokingAThiefWhoNamedAThirdParentSplitsNoRow` shows that. By reading, the same holds if the thief overwrote the honest life's cell, even with the same value.

Two ways were weighed and not built:

- Anchoring on every later life, whatever its value, keeps the count. But it leaves the thief's value in an honest life, where it can claim a `UNIQUE` value or show later.
- Undoing the earlier fix brings back a worse bug. That one took only two entries, and showed a revoked thief's value in place of an honest one, with no conflict. This one takes three, and the amount is kept and listed.

Left to try: one tie for each later life's value, each anchored on that life's write, so that the next takes over when one lapses.
