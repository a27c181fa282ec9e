# passing-read-fault: five failed reads at a start destroyed writes whose bytes were sound

**Status:** fixed.

**How it showed.** The disk failed a few reads in a row and then worked. The start took a sector for damaged, and truncated the log with no copy of it.

**Cause.** Three failures in a row condemned a sector, and the cut destroyed what could not be read.

**Fix.** Before a cut, `Open` reads another sector from the disk itself and then the bad ones again. If the first fails or one of the others succeeds, nothing is cut. And since a fault of one sector can pass too, a file of the log that has an unreadable sector is never truncated. It is renamed to `salvage.unread.*`, and a copy of its good beginning takes its place. Each start tries it again, and salvages its operations once it can.

**Test.** `TestAPassingFaultOfTheDiskCutsNothing` and `TestOperationsInAnUnreadableSectorAreSalvagedOnceItCanBeRead` in internal/store/oplog/damage_test.go. Without the fix the log is cut, and operations are not salvaged. The seeded run of disasters found two faults in the first form of this fix: it salvaged only the device's own operations from the renamed file, and it could copy a sector that failed just then as zeros. `TestAFailedReadIsNotCopiedAsZerosWhenAFileIsSetAside` holds the second. The first reproduction now passes.

**Cost.** After a bad sector, up to 1 GiB is copied, and as much stays in use until the sector can be read or the file is removed.

**Attempts to break it.** An independent check made each sector of a log in several files unreadable for a run, which [lost writes](unread-frame-across-parts.md), and tried a log of one sector, which [did not start](small-log-blocks-start.md). The run of disasters found that [a sector which failed after its replay was copied as zeros](replayed-sector-copied-as-zeros.md). All three are fixed. Sixty seeds of a bad sector with other reads failing at random lost nothing (`TestFlakyReadsAroundAnUnreadableSectorLoseNothing`). The test fails if the file is not set aside. By reading: a file with two bad sectors is salvaged again only once both can be read, and is kept meanwhile.
