# power-cut-empties-restored-values: a copied folder confirmed photos that were not yet on its disk

**Status:** fixed.

**Found by.** An independent check of power cuts.

**How it showed.** A hub's folder was copied, and confirmed a leaver's photo from the system's cache. After a power cut the photo's file was empty. So was the file `encryption` in another run.

**Cause.** A start fsynced the files that it wrote, and none that it was given.

**Fix.** A start that finds its folder copied, or never marked, first fsyncs each file in it and in `values`, and the folders themselves. If that fails, so does the start. One `syncfs` was rejected, since it waits for every other program's writes. The first version also tried to list a browser's folder through the system, and so kept every browser from starting. The browsers' tests showed that.

**Test.** `TestFilesThatTheOwnerHasPutBackAreDurableOnceTheFolderIsOpen`, which asks Linux for each file's unwritten pages.

**Cost.** The first start of a copy waits until the copy is on the disk.
