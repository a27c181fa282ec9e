# later-delete-clears-conflict: deleting an empty parent took an unsettled conflict off the list

**Status:** fixed.

**Found by.** An independent check of conflicts and migrations, on real processes.

**How it showed.** A stranded delivery of 100 was no longer listed once the office had closed the empty gym.

**Cause.** Any removal above a write accounted for the write, if that was in its past.

**Fix.** A removal accounts only for what its writer's tables showed.

**Test.** `TestAWriteThatNobodySawRemovedStaysListed` has the case, and `TestAnAmountIsShownOrListedUnlessSomeoneWhoSawItRemovedIt` searches for the whole kind.

**Cost.** See [when a write has been removed on purpose](../../removed-on-purpose.md).

**An independent try at breaking it.** Traced every amount in those of the 88 stories that ended with no hidden conflict; each was shown, listed, or removed by a device that showed it.
