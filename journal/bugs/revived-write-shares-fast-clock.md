# revived-write-shares-fast-clock: a revived write beats a later one if both followed a fast clock

**Status:** open.

**Found by.** `TestASavedWriteIsShownOrReplacedOrRemovedOrListed`, with the seeds 70,103 and 70,671 out of 1,000, under rules 2 and 3 alike.

**How it showed.** A phone whose clock is a day ahead writes a row. A revoked member then writes it, and after that the founder, who holds the member's cancelled write. Once the revocation is withdrawn, the member's value shows.

**Cause.** By reading: both writes have their time from an anchor on the fast phone, so their depths order them. The cancelled write is not in the founder's past, and can be the deeper.
`authorsAhead` in internal/core/merge/authoranchor.go follows such a write only by its signed time.

**Fix.** None has been tried. Left to try: anchor on the cancelled write with an excess that reaches its anchored time. That would keep the fast clock after its own revocation, for as long as the revived write is live.

**Test.** `TestBugALaterWriteBeatsARevivedOneBehindAFastClock`.
