# file-cannot-finish-download: a whole export does not finish a first download that was cut off

**Status:** open.

**Found by.** A tester who attacked the fixes to catching up, on real processes. It is older than those fixes.

**How it showed.** A first download was cut off at 244 of 604 operations, and a whole export was then imported. A `stale` read had all 600 rows. But `sql` and `serve` still said that the folder had only a part, with or without groups. An empty folder answers after the same file.

**Cause.** `noteImported` in internal/node/fill.go ends the filling only if an import began it. api.md says that the wait lasts until an import has ended well, also if peers began it.

**What was tried.** Nothing has been built. A file with the genesis could end any filling, but it may be older than the download, as in [stale-source-completes-part](stale-source-completes-part.md). It could count only if it has each of the folder's heads.

**Test.** `TestBugAWholeFileDoesNotFinishAFirstDownload` in bug_file_cannot_finish_download_test.go is expected to fail, with "it does not answer".
