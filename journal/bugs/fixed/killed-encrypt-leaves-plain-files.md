# killed-encrypt-leaves-plain-files: after a kill in `encrypt`, a folder asks for its passphrase while its key is still readable

**Status:** fixed.

**Found by.** An independent check of encrypted folders, at d1b82ab3.

**How it showed.** A kill just after the key file left the plain files in place, until a command was given the passphrase. A kill before it left a whole stray copy of the folder.

**Cause.** Only `Unlock` finished the renames, and only `Encrypt` removed drafts.

**Fix.** Every call that takes a folder first runs `crypt.Tidy`, which needs no secret. The drafts' [tags](stale-drafts-destroy-backup.md) make that safe. Until some command runs, the plain files are still there: no file system replaces many files at once.

**Cost.** One more listing of the folder and of `values/` at each opening.

**Test.** `TestACrashLeavesAFolderWhollyPlainOrWhollyEncrypted` in internal/store/crypt.

**An independent try at breaking it.** 54 kills and failures at renames and syncs, in an encrypt of either build; each folder verified with its values, and no encrypted one showed a row.
