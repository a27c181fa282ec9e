# locked-log-without-journal: an encrypted log is cut to nothing if the journal is missing with the key files

**Status:** fixed.

**Found by.** An independent try at breaking the fix of [locked-log-is-erased](locked-log-is-erased.md).

**How it showed.** `ops.log` fell to 54 bytes.

**Cause.** That fix wanted a journal that was there and illegible.

**Fix.** A log with an illegible header is opened only if the journal or the log's checkpoint is legible.

**Cost.** None.

**Test.** `TestAnEncryptedFolderWithoutItsKeysIsLeftAsItIs` in the root package.

**An independent try at breaking it.** The checkpoint, key, index and tables removed too, with and without the passphrase, under --give-up-lost-work; all 24 commands failed, and the log was unchanged.
