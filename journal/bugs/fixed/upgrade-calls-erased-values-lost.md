# upgrade-calls-erased-values-lost: `export` and `verify` failed over a value whose handle the device had only copied

**Status:** fixed.

**Found by** an independent attempt to break the rule for last copies.

**How it showed.** A trigger had logged the handle of a photo that d1b82ab3 then erased. A phone that moved a row with another's unfetched photo failed likewise.

**Cause.** The fix of backup-omits-values-in-silence called a value lost if this device had made the write that names it.

**Fix.** The device must also have made the first write of the handle, and either the column is erasable or a damaged file is here. Any other missing value gets a warning.

**Test.** `TestABackupDoesNotFailForAHandleThatTheDeviceHasOnlyCopied`.

**Cost.** None.

**An independent try at breaking it.** Removed the file of a device's own value that a plain column names; verify and export no longer failed.
