# second-cut-misnames-loose-records: after a second cut of the log, others' sound writes never came back

**Status:** fixed.

**Found by** an independent check of repairs.

**How it showed.** A hub had the only copy of a phone's ten writes. Its log was cut at a later write, which no peer brought back. It was then cut at an older write, which no index named. The ten went to `salvage.loose.*`, and stayed there even after a peer had brought their parent back.

**Cause.** `journal.times` had no positions, and still had the stamps of what the first cut took. `Journal.StampsAfter` found more stamps than were cut, and counted from the end. So the records that the first cut kept were stored with the stamps of others.

**Fix.** Each cut and each drop records the log's length before and after it in `journal.times`, in the commit that announces the cut. So [stamps map to positions exactly](../../loose-records.md). The entry is a time with no stamp, which earlier builds pass over, so the log's version stays. A cut that an earlier build made has no such entry, and is still counted from the end.

**Test.** `TestOthersWritesOutlastASecondCut` in internal/node, and `TestStampsKeepTheirPositionsThroughAnyCuts` in internal/store/local, which draws saves, cuts, repeated cuts and restarts.

**Cost.** About ten bytes for each cut. Nothing changes for a save.
