# imported-folder-vouches-for-part: an import made a folder count as whole in groups that it had not brought, and even if it failed

**Status:** fixed.

**Found by.** An independent check that attacked the fixes to catching up, on real processes.

**How it showed.** A device of the north that had imported a file of the south completed another's half of the north, which then answered 241 of 600 rows as synced. A folder whose import was cut short gave a backup, and filled a new device with 299 of 600.

**Cause.** Any import into an empty folder marked all the followed groups whole.

**Fix.** An import into an empty folder is a first download like any other. The folder is marked as being filled before the first save. A file with the genesis that is read to its end clears that, and makes whole the groups of which it has something. The other followed groups are only noted as not left out, so a hub with no network can still revoke in an empty group.

**Test.** `TestAnImportThatHadNothingOfAGroupCompletesNoDownloadOfIt` and `TestAFirstImportThatFailsLeavesAPartUntilAFileOrAPeerBringsTheRest` in filling_by_file_test.go fail without the fix.

**Cost.** Availability: a folder whose first import failed gives only `stale` reads until a whole file or a peer has filled it, or it is started with `--accept-old-disk`.

**Attempts to break it.** An independent check followed a cut import with a whole file, a peer and `--accept-old-disk`, and imported before the grant and while serving. Those held. The independent check found [rest-of-import-leaves-waiting](rest-of-import-leaves-waiting.md), which the fix caused, and the older [file-cannot-finish-download](file-cannot-finish-download.md) and [exported-part-passes-for-whole](exported-part-passes-for-whole.md).
