# power-cut-empties-restored-key: a restored replica answered writes while its key was not yet on the disk

**Status:** fixed.

**Found by.** An independent check of power cuts.

**How it showed.** The owner put `key` in an empty folder, and the replica answered writes. After a power cut `key` was empty, and the replica could not start.

**Cause.** The key was only read.

**Fix.** That of [power-cut-empties-restored-values](power-cut-empties-restored-values.md). A key that is put back into a folder in use leaves no sign of a restore, so every start also fsyncs `key` and the two copies of `encryption`.

**Test.** `TestFilesThatTheOwnerHasPutBackAreDurableOnceTheFolderIsOpen`.

**Cost.** Up to three fsyncs of clean files at each start.
