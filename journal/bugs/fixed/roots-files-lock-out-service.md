# roots-files-lock-out-service: after root's command in a service's folder, the service cannot read its files

**Status:** fixed.

**Found by.** An independent check of the operator's tools.

**How it showed.** After root's `sync`, `drop`, `encrypt`, `invite` or `value put`, the service got "permission denied".

**Cause.** New files were root's, and readable only by their owner. The fix of [roots-command-hides-restore](roots-command-hides-restore.md) had given away only one of them.

**Fix.** Package disk gives whatever root creates in another user's replica to that user. It takes a folder for such a replica if one user owns both the folder and its `key`. A file that exists, or that a link leads to, is never given away.

**Rejected.** Changing owners at the end of a command would miss a command that is killed. Giving every file to its folder's owner would hand root's backups to whoever owns the folder that they go in.

**Cost.** Root pays one more `stat` for each file that it opens.

**Test.** `TestRootsCommandsLeaveAFolderToItsOwner` in internal/cli, which needs root.

**An independent try at breaking it.** Eleven commands and a killed serve as root; none left a file of root's. Root's init, join and import in a service's empty folder still need a chown.
