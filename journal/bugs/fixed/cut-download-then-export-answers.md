# cut-download-then-export-answers: a file that finished a restored key's download let it answer without its own writes

**Status:** fixed.

**Found by.** An independent check that attacked the fixes to catching up, on real processes.

**How it showed.** A device's key was put in an empty folder, whose download was cut off. An export from before its last write was then imported. It answered without that write, and its next one forked its key.

**Cause.** An import counted as a restore only in an empty folder. With `--follow`, the fix of [narrowed-download-ignores-file](narrowed-download-ignores-file.md) caused it, since such a run had gone on waiting.

**Fix.** A folder records whether its key was new when it began to be filled. If it was not, or the file is the device's own backup, a file that ends the filling is a restore.

**Test.** `TestAFileThatFinishesTheDownloadOfAUsedKeyIsARestore` in catchup_test.go fails without the fix with "it answers with".

**Cost.** Folder: a field in `catching-up.json`. Availability: such a device waits for a peer or `--accept-old-disk`, as it does after the same file in an empty folder.

**Attempts to break it.** An independent check finished a used key's cut download with a whole export and with a file for its holdings, under `serve` and without, and after a kill. Each waited or warned, and had its own write once it met a peer. A new key still answered at once, also after a restart.
