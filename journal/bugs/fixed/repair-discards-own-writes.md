# repair-discards-own-writes: with groups, a repair deleted the only copy of the device's own sound, unsent writes

**Status:** fixed.

**How it showed.** After one bad bit in another's operation, a device that ran with `--follow`, or whose grant for a second group was cut, lost its unsent writes there. It then said that it was synced, with nothing unacknowledged.

**Cause.** The salvage file went through the filter for what a device follows. What that refused was not counted as stranded, so the file was removed.

**Fix.** No import is filtered ([restore-refuses-second-group](restore-refuses-second-group.md)), so a valid operation in the file is either in the log or stranded, and the file stays while any is. A narrowed device syncs the groups of stranded operations until their parents are back. Having caught up with a peer ends a repair only if the device's own groups are synced too.

**Test.** `TestARepairKeepsAnUnsentWriteInAGroupThatIsNotFollowed` and `TestARepairKeepsAnUnsentWriteWhoseGrantWasCut` in repair_test.go. Without the fix the write never reaches the hub, or is not counted while it waits. The first reproductions now pass.

**Cost.** None known.

**Attempts to break it.** An independent check read it together with the wait of a cut log for its peers, and ran the first reproduction, and the run of disasters on fresh seeds. Nothing was found. No new case was written for it.
