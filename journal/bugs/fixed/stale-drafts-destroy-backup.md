# stale-drafts-destroy-backup: unlocking a backup overwrites its key and log with the drafts of an earlier, killed `encrypt`

**Status:** fixed.

**Found by.** An independent check of the operator's tools.

**How it showed.** A backup that deletes nothing had caught the drafts of a killed try. Unlocking it put those, which were under a key that was never saved, in place of its files.

**Cause.** Any file with the drafts' suffix was taken for a draft of this encryption.

**Fix.** A draft's name has a hash of the key's id and of its original, and the draft replaces a file only while that fits. For a draft of d1b82ab3 the hash is computed from its contents, once the key is known.

The key's id alone would not do: a draft under the right key would still put an old log over a later one. A draft that does not fit is left alone in an encrypted folder, since its original may merely be damaged.

**Cost.** `encrypt` reads each file twice.

**Test.** `TestDraftsThatABackupHasKeptReplaceNothing` and `TestAnEncryptionThatD1b82ab3LeftUnfinishedIsFinished` in internal/store/crypt.

**An independent try at breaking it.** The drafts of three killed tries were put back after an encryption, a new passphrase and more writes; the key and all rows stayed, and the folder verified.
