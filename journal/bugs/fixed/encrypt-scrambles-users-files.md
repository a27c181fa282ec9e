# encrypt-scrambles-users-files: `encrypt` turns the owner's `key.txt` or `ops.backup` into ciphertext

**Status:** fixed.

**Found by.** An independent check of encrypted folders, at d1b82ab3.

**How it showed.** The command exited with 0, and the owner's files in the folder could not be read again.

**Cause.** A name passed for the replica's if it began like one of the replica's.

**Fix.** crypt/names.go matches whole names, of every release. Any other file is refused.

**Cost.** A new kind of file must be added to that list, or `encrypt` refuses the folder.

**Test.** `TestAFolderWithAForeignFileIsLeftAlone` in internal/store/crypt. The released folders are encrypted in internal/testing/released.

**An independent try at breaking it.** Eight names close to the replica's, one of them in `values`; each was refused and left as it was.
