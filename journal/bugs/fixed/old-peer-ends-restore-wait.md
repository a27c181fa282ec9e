# old-peer-ends-restore-wait: beside an earlier build, an emptied device answered without its own write

**Status:** fixed.

**Found by.** An independent check of upgrades, on real processes.

**How it showed.** A hub ran d1b82ab3. A phone was restored from its key while the only peer with its last write was off. It said that it was synced within a second, and its next write forked its key.

**Cause.** Earlier builds neither leave nor keep [a list of keepers](../../keepers-at-the-peers.md). A folder that was handed no list went by its addresses alone.

**Fix.** Those builds do hand back the device's signed note of progress. An emptied folder that is shown a note from another disk, and no list, asks every member. The floor saves that, since the folder's own notes soon replace the evidence.
To do so whenever no list comes was rejected: every new device with a key that was made elsewhere would wait for everyone.

**What is left.** A copy has the list of its backup, and still misses a later keeper if it reaches only earlier builds. So does a folder that is restored for a second time, from an export that is as long as its last note says. Both are [untraced-keeper-goes-unasked](untraced-keeper-goes-unasked.md).

**Cost.** Until a device has been linked to an upgraded peer, a restore from its key needs every member, or its owner's word.

**Test.** `TestAnEmptiedFolderThatIsHandedNoListAsksEveryMember` in internal/testing/acceptance/catchup.

**An independent try at breaking it.** Restores from a key and from an export waited. One beside a hub that was killed before it had saved a note did not (killed-old-peer-ends-wait).
