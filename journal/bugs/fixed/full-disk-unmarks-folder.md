# full-disk-unmarks-folder: a folder that was stopped on a full disk lost its mark, so that its copy was not known for one

**Status:** fixed.

**Found by.** An independent check of the operator's tools, on real processes.

**How it showed.** `serve` was stopped on a full disk, and the folder was copied. That copy was restored later with its peer down. It answered after 5 s without its own write, and forked its key.

**Cause.** `MarkOrigin` removed the file `origin` before it wrote the new stamp, and then had no room to write either.

**Fix.** It blanks the file and does not remove it. If a file cannot be replaced, it is overwritten in place. Where even that fails, as it may on a file system that copies on write, the first step fails and the old mark stays.

**Test.** `TestAFolderStaysMarkedWhenNoFileCanBeReplaced` in internal/cli/client fails without the fix with "so is its backup: false".

**Cost.** One more small file is synced at each marking.

**Attempts to break it.** It held when an independent check stopped the folder with no blocks or no inodes left. A copy that was first served on a full disk gave [full-disk-forgets-copy](full-disk-forgets-copy.md).
