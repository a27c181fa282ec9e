# dismissal-silences-moved-row: a row that was moved under a dismissed one was in no row and no list

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [dismissal-silences-later-writes](dismissal-silences-later-writes.md), on real processes.

**How it showed.** The office dismissed an empty duplicate shelter. An offline phone moved 100 of water there. Only the move was listed, with no amount (P148).

**Cause.** A dismissal stood for every write that its device held. That is the mistake of [removals](../../removed-on-purpose.md) again: to hold a write is not to let it go.

**Fix.** It stands only for the writes that rested on the dismissed row in its own tables: a restore of everything would have shown them, and a restore of everything else would not.
To restore the dismissed row alone is simpler, but would list a child of two hidden parents although both were dismissed.

**Test.** `TestADismissalDoesNotStandForARowThatIsMovedUnderItsOwn`. `TestADismissalStandsForARowThatAnotherConflictHidesToo` guards the other side.

**Cost.** More is listed, also of old histories. No row changes. A dismissed row takes two more views to examine.

**An independent try at breaking it.** Nine stories each under CASCADE and SET NULL, with moves, a thief's dismissal and a concurrent restore; only what had been dismissed was in no row and no list.
