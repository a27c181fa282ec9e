# repair-discards-journals-good-copy: a repair threw away the journal's copies of a damaged write

**Status:** fixed.

**Found by.** An independent check of damage.

**How it showed.** A phone saved 50 writes offline, and one byte of the 41st went bad. After `verify`, the repair lost that write and stranded the nine after it. After a kill, the same damage was mended.

**Cause.** The stop for the repair closed the journal with a checkpoint, which retires the commits. A clean stop does the same. The bytes were still in the file, and nothing looked at them.

**Fix.** A log that knows of damage closes its journal with no checkpoint, so the next start writes the latest saves again. And a cut fills each hole from the retired commits that are still in the file. Those go through the salvager, which checks each operation, and never straight into the log: a retired commit may be from before a cut or a drop, and no serial number could rule that out once later laps had overwritten the commit of the cut.

**Test.** `TestDamageThatARunningLogFindsIsMendedFromTheJournal` and `TestDamageInTheLatestSavesLosesNothingAfterACleanStop` in internal/store/oplog. Tests that need a write to be lost now spoil the journal's copies too, as with `disktest.AgeJournal`, and assert what they did before.

**Cost.** A cut reads the journal's 2 MB once more. Nothing changes for a save.
