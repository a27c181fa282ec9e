# rolled-back-disk-ignores-dropper: a rolled-back disk ignores its own signature on a write that its peer has dropped

**Status:** fixed.

**Found by.** An independent try at breaking the fix of [dropped-keeper-holds-copy](dropped-keeper-holds-copy.md), on real processes. It is a gap in that fix, and was there before it.

**How it showed.** A phone's disk went back to a snapshot. Its later write had reached the hub through another phone, so the hub had no later note of its progress. The hub had dropped the group, and the other phone was off.
The phone said that it was synced without its write, and its next write forked its key (P7, P16, P198), in 3 runs of 3. It waited if the hub had not dropped the group, or had been linked to it after the write.

**Cause.** `hearOfDroppedWrites` in internal/node/droppers.go returns at once if the floor is open. So the signed header, which proves the rollback, counts only in a folder that is already known to be old.

**What is left to try.** Take the header as proof in an open folder too, unless its loss was accepted or given up, or the device has dropped that group itself. Save the accepted ids, as the given-up ones are. No fix has been tried yet.

**Fix.** The header is proof in an open folder too, unless the folder has an account of that write: it has dropped or lost the write, or its owner has accepted or given up the loss.

**Test.** `TestARolledBackDiskWaitsForTheWriteThatItsPeerHasDropped` in internal/testing/acceptance/catchup.
