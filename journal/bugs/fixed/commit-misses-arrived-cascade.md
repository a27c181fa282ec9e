# commit-misses-arrived-cascade: a transaction commits though a cascade that arrived has removed its row

**Status:** fixed.

**Found by.** An independent check of the core's promises, on real processes.

**How it showed.** An open transaction updates a card, or adds a note to it. Another device's delete of the board arrives. `COMMIT` succeeds, the write never shows, and nobody is told.

**Cause.** The commit looked only for writes to the row and to its parents. A cascade from further up writes to neither.

**Fix.** The commit also fails if a row that it updates or points at no longer shows.

**Test.** `TestATransactionIsRefusedIfACascadeThatArrivesRemovesItsRow` in intent_test.go.

**Cost.** A transaction that moves a card off a board whose delete has arrived no longer saves that card. It is refused, as the documents say, and its retry finds no card.

**Attempts to break it.** An independent check tried additions, renames, new tables, changes of key and an arriving `REPLACE`, which held. The fix caused one needless refusal: if a row pointed for a while at a parent that never existed, under a deferred key, any arrival can fail the commit.
