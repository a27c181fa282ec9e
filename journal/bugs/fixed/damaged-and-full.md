# damaged-and-full: a damaged log on a full disk did not start

**Status:** fixed.

**How it showed.** The start failed with "write salvage.tmp: the disk is full", even on a device that had never written.

**Cause.** `Open` knew only two outcomes: the cut is made, or it fails.

**Fix.** If there is no room for the salvage or the cut, `Open` leaves the log as it is, serves what lies before the damage, and refuses to save. The replica is not synced, and says why. It tries now and then whether the disk has room for the repair, and restarts when it has.

**Test.** `TestADamagedLogOnAFullDiskIsReadAndThenRepaired` in internal/node/repair_test.go. Without the fix the start fails. The first reproduction now passes.

**Cost.** None known.

**Attempts to break it.** An independent check read it together with the wait of a cut log for its peers, and ran the first reproduction, and the run of disasters on fresh seeds. Nothing was found. No new case was written for it.
