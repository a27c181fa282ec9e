# dismissal-silences-later-writes: after a hidden conflict was dismissed, later writes to its row were never listed

**Status:** fixed.

**Found by.** An independent check of conflicts and migrations, on real processes.

**How it showed.** An offline phone added doses and a child to a guest whose conflict the office had dismissed. Both vanished.

**Cause.** One line stood for all the writes at and below a restorable row, whatever its dismissal had seen.

**Fix.** The line stands only for what a restore would bring back, and after a dismissal only for what that knew. The rest is stranded.

**Test.** `TestAWriteThatNobodySawRemovedStaysListed` has the case, and `TestAnAmountIsShownOrListedUnlessSomeoneWhoSawItRemovedIt` searches for the whole kind.

**Cost.** A dismissal in the root knows nothing of the groups, so their rows below it are listed. See [when a write has been removed on purpose](../../removed-on-purpose.md).

**An independent try at breaking it.** Eleven stories, with notes, older children, two dismissers, a revoked dismisser and revived work; eight held. A row that was moved under the hidden row, or that a revoked thief had deleted or moved away, was in no row and no conflict (dismissal-silences-moved-row, dismissal-keeps-thiefs-delete).
