# lapsed-tie-splits-honest-row: revoking a thief takes an honest amount out of a count

**Status:** fixed.

**Found by.** An independent attempt to break the fix of [tie-launders-thiefs-value](tie-launders-thiefs-value.md), on real processes. That fix caused it: release d1b82ab3 passes the case below.

**How it showed.** A member entered a key at the gym with 400, the office at the hall with 5, and a thief at the hall with 1. The office deleted the empty gym, and revoked the thief. The count was 5, not 405, and the 400 was listed as `stranded`.

**Cause.** The tie that moved the member's life to the hall was anchored on the last write alone, which was the thief's.

**What failed.** Anchoring the tie on the other lives' writes of the same value helped only if an honest life had the thief's value. Anchoring it on every later life would have left the thief's value in an honest life.

**Fix.** [A tie has no value](../../ties-and-partings.md), and needs no anchor. The life yields to whichever named life has a later value, so the next takes over when a thief's is cancelled.
A thief may also have moved the life itself away from the gym, so that no life was there when the gym was deleted. So the writer also ties a life that any live write had put there.

**Test.** `TestRevokingAThiefWhoNamedAThirdParentSplitsNoRow`, `TestRevokingAThiefWhoMovedARowSplitsNoRow` and `TestATieOutlastsAThiefWhoOnlyRepeatedAnHonestValue`.

**Cost.** The fold reads the last 64 writes of a row of several lives when a life joins it, if a constrained cell has been written again. That was not timed.
The second kind of tie is left out under rules 2, or if the writer may not update the row. The life then goes with its deleted parent after the revocation, as a row of one life would, and is listed as `stranded`.

**An independent try at breaking it.** 367 random histories that compared each statement with SQLite, and stories with offline moves; no statement split a row, but a tie that is only prudent lets a concurrent cascade hide a life that stands (prudent-tie-hides-moved-row).
