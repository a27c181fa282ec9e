# file-cannot-finish-download: a whole export does not finish a first download that was cut off

**Status:** fixed.

**Found by.** An independent check that attacked the fixes to catching up, on real processes. It is older than those fixes.

**How it showed.** A first download was cut off at 244 of 604 operations, and a whole export was then imported. A `stale` read had all 600 rows. But `sql` and `serve` still said that the folder had only a part, with or without groups. An empty folder answers after the same file.

**Cause.** `noteImported` in internal/node/fill.go ended the filling only if an import began it. api.md says that the wait lasts until an import has ended well, also if peers began it.

**Fix.** A file with the genesis ends any filling if it has every operation that the folder has, so an older one does not. So does the rest that was exported for the folder's holdings, as in [rest-of-import-leaves-waiting](rest-of-import-leaves-waiting.md).

**Test.** `TestAWholeFileFinishesAFirstDownload` in filling_by_file_test.go fails without the fix with "it does not answer".

**Cost.** None. A folder with writes that the exporter lacks is not filled in this way, and still needs a peer.

**Attempts to break it.** An independent check cut off first downloads on real processes. A whole file finished them, with or without `serve`, except in a narrowed run: [narrowed-download-ignores-file](narrowed-download-ignores-file.md).
