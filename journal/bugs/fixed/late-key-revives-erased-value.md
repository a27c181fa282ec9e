# late-key-revives-erased-value: an old backup brings an erased value back, if the key was put in after the restore

**Status:** fixed.

**Found by** an independent check of backups. d1b82ab3 does not have it, so it probably came with [the rule that an import takes unnamed values](../../custody-of-values.md).

**How it shows.** The newest backup is imported into an empty folder, the key is put in, and an older backup is imported. An erased value is on the disk for one more wait (P178). Nothing is lost.

**Cause.** The folder [remembers another key's settings](late-key-forgets-erase-after.md), and not its list of erased values.

**Fix.** The folder keeps the backup's signed list in a file that is named after the key, and takes the list over at a start with that key.

**Test.** `TestAnOldBackupRevivesNoErasedValueThoughTheKeyCameLate`, in internal/testing/acceptance/values.

**Cost.** 48 bytes for each erased value, in a folder that another key's backup has filled.
