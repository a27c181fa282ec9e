# narrowed-download-ignores-file: a whole export does not finish a first download in a run with `--follow`

**Status:** open.

**Found by.** The author of the fix of [file-cannot-finish-download](file-cannot-finish-download.md), by reasoning. A tester then showed it on real processes, three times of three. It is what remains of that bug, and that fix did not cause it.

**How it showed.** A first download with `--follow north` was cut off at about 245 of 605 operations. A whole export was imported while `serve --follow north` ran. A `stale` read had all 600 rows, but other reads were refused, since it had "only a part of the database".
api.md says under "Catching up" that a file ends the wait if it has all that the folder has. It does so without `--follow`, or if it is imported with no `serve`, even afterwards. No answer was wrong.

**Cause.** `noteImported` in internal/node/fill.go lets no file end a download in a narrowed run, which cannot tell whether the groups that it leaves out are filled.

**What was tried.** Only reasoning. The file would have to complete the followed groups alone, as a peer does in such a run. That was not built.

**Test.** `TestBugAWholeFileDoesNotFinishANarrowedDownload` in bug_narrowed_download_ignores_file_test.go is expected to fail, with "it does not answer".
