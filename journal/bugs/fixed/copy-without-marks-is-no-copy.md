# copy-without-marks-is-no-copy: a restored copy that lacked `origin*` answered from its old rows

**Status:** fixed.

**Found by.** An independent check of the operator's tools, on real processes.

**How it showed.** The backup left out the files whose loss the manual called harmless. The device read its old rows, and forked its key.

**Cause.** A folder with no marks counted as one that had never been marked.

**Fix.** The journal records that the folder has had a stamp, and a folder with that record and no stamp is a copy. If only `origin` is gone, the stamp's own times and the pulse decide, so an intact folder still loses nothing by that.

**Test.** `TestACopyThatLacksItsMarksIsKnownForOne` in internal/testing/acceptance/catchup.

**Cost.** An intact folder whose stamp is deleted waits as a copy. A backup of a folder that only an earlier build has opened has no such record.

**An independent try at breaking it.** A copy whose `origin` was empty still passed (copy-with-empty-mark-is-no-copy), so an empty mark now counts as a missing one. A backup with no marks, copied over the folder without its times, leaves the folder's own marks, and belongs under [rollback-unnoticed](rollback-unnoticed.md).

**An independent try at breaking it.** Four ways of restoring, each with four kinds of missing mark; 11 of 16 waited. An empty mark, and cp -r over the folder, passed for no copy (copy-with-empty-mark-is-no-copy).
