# former-parent-silences-conflict: a row that was moved to a deleted parent vanished unlisted

**Status:** fixed.

**Found by.** An independent check of conflicts and migrations, on real processes.

**How it showed.** A phone moved water to the hall and closed the gym. The office had closed the hall. No conflict was listed.

**Cause.** Every parent at which the row had ever pointed counted as above it.

**Fix.** A removal accounts only for the rows that it took out of its writer's tables.

**Test.** `TestAWriteThatNobodySawRemovedStaysListed` has the case, and `TestAnAmountIsShownOrListedUnlessSomeoneWhoSawItRemovedIt` searches for the whole kind.

**Cost.** See [when a write has been removed on purpose](../../removed-on-purpose.md).

**An independent try at breaking it.** The same stories, with moves between parents; held.
