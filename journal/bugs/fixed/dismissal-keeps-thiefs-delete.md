# dismissal-keeps-thiefs-delete: a row that a thief had deleted under a dismissed one was never listed

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [dismissal-silences-later-writes](dismissal-silences-later-writes.md), on real processes.

**How it showed.** A thief deleted a hidden shelter's stock, and the office dismissed the empty shelter. After the revocation the stock was in no row and no conflict (P148, P84).

**Cause and fix.** Those of [dismissal-silences-moved-row](dismissal-silences-moved-row.md).

**Test.** `TestADismissalDoesNotStandForARowThatAThiefHadDeleted`.

**An independent try at breaking it.** Nine stories each under CASCADE and SET NULL, with moves, a thief's dismissal and a concurrent restore; only what had been dismissed was in no row and no list.
