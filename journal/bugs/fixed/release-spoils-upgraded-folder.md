# release-spoils-upgraded-folder: d1b82ab3 did not refuse a later build's folder, and damaged it

**Status:** fixed.

**Found by.** An independent check of the operator's tools, on real processes.

**How it showed.** After one command of the old program, a sole founder's intact folder refused reads under either build. The old `serve` also erased the only copy of a value.

**Cause.** The floor and the meaning of `values/` had changed, but not the log's header, by which alone a build refuses a folder.

**Fix.** The log is version 11. The first open of a version 10 rewrites the header, in the way that a damaged one is mended. Nothing else in the log differs.

**Test.** `TestAnOpenedFolderHasAHeaderThatNoReleaseReads` in internal/testing/released.

**Cost.** There is no way back to d1b82ab3 but a backup, as the manual says of any migration.

**An independent try at breaking it.** Eighteen kills at writes, fsyncs and renames of the first open, in plain and encrypted folders, and two old backups copied over upgraded folders; no row was lost, and the released build refused each folder afterwards.
