# cut-in-one-group-stops-hub: damage to another's write in one group stopped a hub altogether

**Status:** fixed.

**Found by.** An independent try at breaking [the one rule](../../one-rule-for-old-disks.md), on real processes.

**How it showed.** The hub answered nothing until that group's member was back.

**Cause.** Any cut made the roll call need every keeper.

**Fix.** A hub whose floor may open needs none.

**Test.** `TestACutInOneGroupStopsAHubOnlyForItsOwnWrites` in internal/node.

**An independent try at breaking it.** Damage after a kill, with the index removed, ahead of 60 rows of another group; the hub answered for that group with all 60.
