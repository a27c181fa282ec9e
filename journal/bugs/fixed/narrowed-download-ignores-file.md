# narrowed-download-ignores-file: a whole export did not finish a first download in a run with `--follow`

**Status:** fixed.

**Found by.** The author of the fix of [file-cannot-finish-download](file-cannot-finish-download.md), by reasoning. An independent check then showed it on real processes, three times of three. It is what remains of that bug, and that fix did not cause it.

**How it showed.** A first download with `--follow north` was cut off at about 245 of 605 operations. A whole export was imported while `serve --follow north` ran. A `stale` read had all 600 rows, but other reads were refused, since it had "only a part of the database".
api.md says under "Catching up" that a file ends the wait if it has all that the folder has. It does so without `--follow`, or if it is imported with no `serve`, even afterwards. No answer was wrong.

**Cause.** `noteImported` in internal/node/fill.go lets no file end a download in a narrowed run, which cannot tell whether the groups that it leaves out are filled.

**Fix.** Such a file completes the followed groups, and the folder records them as settled, as it does when a peer has filled a narrowed run. The folder still counts as being filled in the other groups.

**Test.** `TestAWholeFileFinishesANarrowedDownload` in filling_by_file_test.go fails without the fix with "it does not answer". `TestAFileThatFinishesANarrowedDownloadCompletesNoOtherGroup` holds the other side.

**Cost.** None. A later run that follows more groups waits for those, until a peer has brought them or the file is imported again.

**Attempts to break it.** An independent check filled about 60 new devices by random cut links and by whole, partial and cut files, under changing `--follow`, with kills. A whole file always ended the wait, and no part passed for synced. But a wiped device whose narrowed download was cut off now answers from an older export without its own write, as it already did with no `--follow`.
