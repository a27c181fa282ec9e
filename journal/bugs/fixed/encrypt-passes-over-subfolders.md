# encrypt-passes-over-subfolders: `encrypt` reports success, and leaves a subfolder with a readable backup and key

**Status:** fixed.

**Found by.** An independent check of encrypted folders, at d1b82ab3.

**How it showed.** `backups/` in the folder stayed plain, with no warning.

**Cause.** The list of a folder's files leaves out subfolders.

**Fix.** `Encrypt` refuses any subfolder but `values` and `lost+found`.

**Cost.** None.

**Test.** `TestEncryptRefusesASubfolderOfTheOwners` in the root package.

**An independent try at breaking it.** hidden, nested and linked subfolders were refused; a key or a log that is a symbolic link stayed plain (encrypt-leaves-linked-files-plain).
