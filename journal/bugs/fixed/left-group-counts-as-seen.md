# left-group-counts-as-seen: a device that had left a group removed that group's rows, unlisted

**Status:** fixed.

**Found by.** An independent check of conflicts and migrations, on real processes.

**How it showed.** A member was moved to the north and closed a gym that read as empty. The south's 500 of water went, with no conflict.

**Cause.** Any earlier operation of the deleter's in the group was a witness.

**Fix.** Only a merge with the delete's own time is a witness, and the writer always signs one where it sees rows go.

**Test.** `TestAWriteThatNobodySawRemovedStaysListed` has the case, and `TestAnAmountIsShownOrListedUnlessSomeoneWhoSawItRemovedIt` searches for the whole kind.

**Cost.** Where an earlier release signed no merge, every write to the removed rows is listed. The bytes of such a delete are the same whether or not it saw the group, and a needless line can be dismissed.

**An independent try at breaking it.** A former hub, a REPLACE, a grandparent's delete, and a member who came back to the group before or after deleting; just the unseen writes were listed.
