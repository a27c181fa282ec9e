# dead-link-says-all-here: a dry run said that all of a silent device's work was here

**Status:** fixed.

**Found by.** An independent check of revocations, on real processes.

**How it showed.** For 15 s after a leaver had walked out of range, `revoke --keep-all` said "all its work so far is here", and then cancelled a saved write.

**Cause.** `linked` went by what the peer had last said, however long ago.

**Fix.** The dry run sends a `Probe`, and plans once the answer is visible. `linked` needs that answer, and no missing value of the key's.

**Test.** `TestADryRunSaysThatAllWorkIsHereOnlyIfTheDeviceHasJustSaidSo`, in internal/node.

**Cost.** A dry run waits a round trip for a linked device. For a silent one it waits 5 s if the cut keeps all, and 1 s otherwise.

**An independent try at breaking it.** A leaver of d1b82ab3, and one that had left a group with an unsent write; linked was true, and the write had come.
