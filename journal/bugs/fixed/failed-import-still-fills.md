# failed-import-still-fills: a first import that had failed still ended an empty folder's wait

**Status:** fixed.

**Found by.** An independent check of the operator's tools, on real processes.

**How it showed.** A first import was cut off at 149 of 300 rows, and the folder waited. An older export with no rows was imported, and the folder answered 149. A first import of which half was refused, for one spoilt signature, exited with an error, and the folder answered 148.

**Cause.** Until an import had filled the folder, `noteImported` in internal/node/fill.go took every file with the genesis for the first, whatever the folder held by then, and whatever had been refused.

**Fix.** A file counts as the first only if none of it was refused, and the folder was empty when it began. Any other must have all that the folder has, or be the rest for its holdings, as before.

**Test.** `TestAnOlderFileDoesNotFinishAFirstImportThatWasCutShort` and `TestAFirstImportWithRefusalsLeavesAPart` in filling_by_file_test.go fail without the fix, since the folder answers.

**Cost.** Availability: a new folder whose first file has even one operation that is refused waits for a sound file, a peer, or `--accept-old-disk`.

**Attempts to break it.** An independent check made 20 honest first imports, whole and for holdings, some after a cut file, of a database with forks and revocations in groups. Nothing was refused, and each folder answered.
