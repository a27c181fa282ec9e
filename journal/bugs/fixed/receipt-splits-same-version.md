# receipt-splits-same-version: two builds of one version linked, and parted at the first write with a request id

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [restore-forgets-request-ids](restore-forgets-request-ids.md), on real processes. That fix had caused it.

**How it showed.** The earlier build dropped the link at that write, with no word, and took it for damage in a folder.

**Cause.** Operations had gained a field, and no version had been raised yet.

**Fix.** The log, the export file, the wire and the tables each have a new version, which covers every change of format since 7a117e8e.

**Test.** `TestAFolderOfAnEarlierFormatIsRefusedUntouched` and `TestAnExportOfAnEarlierFormatIsRefusedAsSuch` each have a new case.

**Cost.** An earlier folder is refused, and its rows must be [carried over](../../../docs/upgrading.md).

**Attempts to break it.** An independent check tried folders, exports and live peers of b834b71 and 7a117e8, in both directions. Each was refused, and nothing was lost.
