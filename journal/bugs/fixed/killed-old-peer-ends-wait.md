# killed-old-peer-ends-wait: beside an earlier build that was killed, an emptied device answers without its own write

**Status:** fixed.

**Found by.** An independent try at breaking the fix of [old-peer-ends-restore-wait](old-peer-ends-restore-wait.md), on real processes. It is a gap in that fix.

**How it showed.** A hub ran d1b82ab3, and was killed within a minute of first meeting a phone. The phone was restored from its key while the only peer with its last write was off. It answered without that write, and its next write forked its key (P7, P16).
It did so in 2 runs of 2 where the hub had an earlier write of the phone's, and once where it had none. Beside an upgraded hub that was killed alike, it waited.

**Cause.** Only a note that is handed back sets `hadPeers`, which has a folder without a list ask every member. A peer's note may go unsaved for `noteSaveGap`, a minute, so the hub had none.

**What is left to try.** Have `noteOwnWrite` also call `NoteEarlierDisk` for a write that a link has brought, which equally proves that the key has had peers. That would not cover a hub with no write of the device's. No fix has been tried yet.

**Fix.** A folder that has lost its list of past peers asks every member, until a peer hands a list back. Silence no longer counts as proof that the key never had a peer, so the state `hadPeers` is gone.

**Cost.** A restore through a peer that never met the device waits for a peer that did, or for the owner. So does a key that was made elsewhere and has no `new-key` file.

**Test.** `TestAnEmptiedFolderThatIsHandedNoListWaitsForEveryMember` in internal/testing/acceptance/catchup.
