# dropped-group-forks-key: a device that followed a dropped group again, and wrote there before it had synced, forked its own key

**Status:** fixed.

**How it showed.** A laptop wrote in the south, dropped it, and was started without `--follow` while its hub was away. It took a write in the south. When they linked, both listed its key as forked. The only guard was a sentence in docs/groups.md.

**Cause.** A drop deletes the device's own chain in that group, so its next write there began that chain afresh. Nothing that judges a write knew of the drop.

**Fix.** Before it deletes anything, a drop saves the length of that chain in `peers.json`. A write or an action in that group gets `catching_up` until the chain is as long again, by a peer or an import. The refusal also ends once the group is synced, since cancelled writes never come back, or with `--accept-old-disk`. So a key can still fork if the member that it syncs with lacks those writes, or if `peers.json` is lost.

**Test.** `TestADeviceDoesNotWriteInADroppedGroupUntilItsOwnWritesAreBack` in drop_test.go. It fails without the fix with "<nil>, want catching_up".

**Cost.** Availability: such a device cannot write in that group while it is offline. A field in `peers.json`.

**Attempts to break it.** An independent check linked such a laptop to a volunteer of the north and to a lead that follows only the north, with the hub away. It still refused the write, also after a restart, and took it after an import, with no fork.
The independent check also dropped a group in which the laptop's writes, and the grant that opened it, were cancelled. It wrote there again within three seconds of opening the group anew.
No case was found that blocks writes while a member who follows the group is linked. With no such member it takes `--accept-old-disk` at each start, which was only read.
