# crowded-row-moves-in-part: a row that over 128 devices had entered moved only in part

**Status:** fixed.

**Found by.** An independent check of large rows and tables, on real processes.

**How it showed.** After a move, deleting the former parent took the count from 140 to 128.

**Cause.** A change names at most 128 lives, and the rest were left out in silence.

**Fix.** A change that sets a constrained cell or ends references is repeated, without its counts, for each further 128 lives.

**Test.** `TestARowOfMoreLivesThanAChangeCanNameStaysWhole`.

**Cost.** Over 1 KB for each 128 lives, at each such change. If they do not fit in an operation, the transaction is refused.

**An independent try at breaking it.** 260 devices, and a move that also adds to the counter; the addition counted once, and no child or count was lost.
