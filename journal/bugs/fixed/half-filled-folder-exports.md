# half-filled-folder-exports: a folder whose first download was cut off gave an export, as if that were a backup

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [command-forks-half-filled-folder](command-forks-half-filled-folder.md), on real processes.

**How it showed.** `sql` refused to answer from the folder, while `export` ended well. A scheduled export would have replaced the last whole backup with that part.

**Cause.** An export was refused only for a log that was cut and for a copy that was waiting. A folder that began empty is a copy only once a write of its own has come back.

**Fix.** It is also refused while the folder waits for the rest of its first download. `export --except` is no backup, and works as before.

**Test.** `TestAHalfFilledFolderGivesNoBackup` in filling_by_file_test.go fails without the fix with "the export of a part ends with <nil>".

**Cost.** Such a folder gives no backup until it is filled, or is started with `--accept-old-disk`.

**Attempts to break it.** An independent check found that a cut-off download is refused, and that joined and narrowed folders export. But so does one whose first import failed half way, or that has lost `peers.json`. A folder that has left a half-fetched group exports only under `serve`.
