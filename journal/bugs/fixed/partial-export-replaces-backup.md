# partial-export-replaces-backup: `export --except` replaced a whole backup of that name

**Status:** fixed.

**Found by** an independent check of backups.

**How it showed.** A backup of 67 MB became 198 bytes, with no warning.

**Cause.** The old file was read only if the new export was whole.

**Fix.** Every export reads the old file. A backup never gives way to a part. One part replaces another only if the folder still holds all of the old one.

**Test.** internal/cli/testdata/backup_is_kept.txtar.

**Cost.** A partial export reads the file that it replaces.

**What failed, and wrong guesses.** The first fix only compared the files. The comparison goes by the old file's last operations, and a part can have those without their ancestors, so the test still lost its backup.

**An independent try at breaking it.** A part written to a symbolic link to the backup; refused.

**An independent try at breaking it.** Two partial exports over each of eleven old files, whole and partial; only a part that the folder still held was replaced.
