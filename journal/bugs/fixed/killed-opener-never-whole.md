# killed-opener-never-whole: a kill just after the grant that opened a group left nobody synced there

**Status:** fixed.

**Found by** the independent check of values under load, in five runs of six.

**How it showed.** A member never finished a sync, though it was level with every peer. The founder had been killed just after it had opened the group, and one granted key never came online.

**Cause.** Members become whole in a group through its opener. The opener told its floor after the grant's fsync, and the floor was saved later still. A kill in between lost that for good. The only other way to become whole is to hear from every reader.

**Fix.** Before it saves such a grant, the device records the group, the operation and a hash of the saved floor in its journal. A start that finds the operation and that same floor takes in the opening.

**What it does not cover.** A kill in that moment, if the floor was also saved for another reason during the grant's fsync. The status then names `--give-up-lost-work`, which also mends a group that this has already happened to.

**Test.** `TestADeviceThatIsKilledAsItOpensAGroupIsWholeThereIfItFollowedIt`, in internal/node.

**Cost.** One more fsync for a save that opens a group, and one more fact in the journal, which earlier builds ignore.

**Rejected.** Taking every group that the device has opened for whole at a start: a narrowed device opens groups that it never follows. Saving the floor first: after a crash before the grant, it would call whole a group that another device opens later.
The first guess was the audit of values, since the failure printed a few missing ones.

**An independent try at breaking it.** 48 kills and 12 power cuts among concurrent grants, some with a second kill at the start; all 197 opened groups became synced.
