# restore-refuses-second-group: a member of two groups could not restore its own backup, or gain a group by file

**Status:** fixed.

**How it showed.** An import refused all of a volunteer's second group, its own unsent writes included: "this device does not follow the group".

**Cause.** The importer applied the filter that is meant for peers. A volunteer's grant is made in its group, and so comes after that group's history, which had been refused by then.

**Fix.** An import takes every valid operation, as docs/protocol.md has always said. The rows of a group that is not followed stay hidden.

**Test.** `TestABackupRestoresAllOfADevicesGroups` and `TestAFileBringsADeviceItsSecondGroup` in opfiles_test.go. They fail without the fix with those refusals. The first reproductions now pass.

**Cost.** A device that imports a hub's whole export stores the other groups too, until they are dropped. `export --except` leaves them out.

**Attempts to break it.** An independent check read it together with the wait of a cut log for its peers, and ran the first reproduction, and the run of disasters on fresh seeds. Nothing was found. No new case was written for it.
