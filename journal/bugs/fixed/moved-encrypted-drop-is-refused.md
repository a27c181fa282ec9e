# moved-encrypted-drop-is-refused: an encrypted folder refused its own `dropped.*.ops` once the file had been moved

**Status:** fixed.

**Found by** an independent check of the operator's tools.

**How it showed.** The import said that the file was not a Tidewatch export, so its owner might have thrown away the last copy of some writes.

**Cause.** The command used the folder's key only for a file that was in the folder, under its own name.

**Fix.** It tries that key on any file that is neither an export nor one of age's. No other folder can read the file, and the file must be on a disk that takes writes.

**Test.** `TestAnEncryptedFolderImportsItsOwnFileFromAnywhere`, in internal/cli.

**Cost.** None.

**An independent try at breaking it.** The file was moved, linked to and cut short; the first two imported, and the third failed clearly.
