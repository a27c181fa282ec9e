# export-during-restore-replaces-backup: a folder that was an old copy, or half restored, overwrote the good backup

**Status:** fixed.

**Found by.** An independent check of the operator's tools, on real processes.

**How it showed.** A device was restored from an older copy of its folder, or from half of its backup. The nightly `export backup.ops` succeeded, and destroyed the only copy of up to 3,001 saved writes.

**Cause.** An export refused only while the log was known to be cut, and never looked at the file that it replaced.

**Fix.** The command compares the two (internal/cli/backup.go). It fails if the old file has writes of this device that the folder lacks. If the old file may have anything else that the new one lacks, it is kept under another name.
A restored replica that is still waiting for its peers also refuses an export of everything, which covers the HTTP API and the libraries.

**Test.** internal/cli/testdata/backup_after_restore.txtar, and `TestACopyThatWaitsForItsPeersMakesNoBackup` in repair_test.go. Both fail without the fix. The independent check's script now gets every row back.

**Cost.** An export reads the old file first. A copy that waits for its peers exports only with `--except`, `--accept-old-disk`, or without `serve`. An app that overwrites its own backup must still compare for itself once the copy has caught up.

**Attempts to break it.** An independent check exported from restored folders that were narrowed, forked, revoked or had only the key, and over truncated and damaged backups: each was refused or kept the old file, and an import ended the refusal. A backup whose first sector is zeroed is not known for one, and is replaced without a word.
