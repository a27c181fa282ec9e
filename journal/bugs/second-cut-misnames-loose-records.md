# second-cut-misnames-loose-records: after a second cut of the log, others' sound writes may never come back

**Status:** open.

**Found by** an independent check of repairs.

**How it shows.** A hub has the only copy of a phone's ten writes. Its log is cut at a later write, which no peer brings back. It is then cut at an older write, which no index names, since the hub was killed. The ten go to `salvage.loose.*`, and stay there even after a peer has brought their parent back. With the second cut alone they return. The file is kept, and a peer that has the writes can still bring them.

**Cause.** `journal.times` has no positions, and still has the stamps of what the first cut took. `Journal.StampsAfter` finds more stamps than were cut, and [counts from the end](../loose-records.md). That is right only for what was saved since the first cut, so the records that the first cut kept are stored with the stamps of others.

**Why it is open.** It was found too late to change the repair safely, and no fix has been tried. Counting from the start instead would misname what was saved since the first cut. Keeping both lists would miss a newer record whose parent is older.

**Fix to try.** Record each cut's position in `journal.times`, so that stamps map to positions exactly. Having each cut sync the index of what it keeps would help too, except where the index is lost.

**Test.** `TestBugOthersWritesOutlastASecondCut` in internal/node.
