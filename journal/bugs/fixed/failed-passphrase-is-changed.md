# failed-passphrase-is-changed: `passphrase` reports failure, and the old passphrase no longer works

**Status:** fixed.

**Found by.** An independent check of encrypted folders, at d1b82ab3.

**How it showed.** On a nearly full disk the first key file was replaced and the second was not.

**Cause.** The first rename commits the change, and any later error was reported as a failure.

**Fix.** Both new files are written before the first rename, and a change that fails is undone. If that fails too, the error says to keep both secrets. Reporting success was no option, as the second file would still open with the old secret.

**Cost.** None.

**Test.** `TestAFailedChangeOfSecretLeavesTheOldOne` in internal/store/crypt.

**An independent try at breaking it.** With either key file missing or the copy damaged, and 0 to 2 free blocks; all nine changes failed, and only the old passphrase worked.
