# copy-warning-is-missed: a restore in place, or a dry run first, got round the warning of a copied folder

**Status:** fixed.

**How it showed.** The first write then forked the key with neither a question nor a warning.

**Cause.** A copy was known by the inode of `key`, which a restore in place keeps. And the folder was marked as the original before the request that might sign, whether
or not it saved anything.

**Fix.** A copy is known by the inode and the time of last change of a small file that is written afresh whenever the folder is used, so any restore has to write it. A
copy is marked only after something has been saved in it, or once it has caught up.

**Test.** internal/cli/testdata/copy.txtar. It fails without the fix with "no match for `has been copied or restored`". Both first reproductions now pass.

**Cost.** Two small writes for each command that opens the folder. Changing the owner or the mode of the folder's files makes it count as a copy. A snapshot of a whole
file system is not noticed.

**Attempts to break it.** An independent check restored with `tar`, and by copying only the files that differ, after short commands and after a `serve` that had stopped or been killed. The last gave no warning: [skipping-restore-unnoticed](skipping-restore-unnoticed.md).
