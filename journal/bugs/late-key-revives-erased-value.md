# late-key-revives-erased-value: an old backup brings an erased value back, if the key was put in after the restore

**Status:** open.

**Found by** an independent check of backups. d1b82ab3 does not have it, so it probably came with [the rule that an import takes unnamed values](../custody-of-values.md).

**How it shows.** The newest backup is imported into an empty folder, the key is put in, and an older backup is imported. An erased value is on the disk for one more wait (P178). Nothing is lost.

**Cause.** The folder [remembers another key's settings](late-key-forgets-erase-after.md), and not its list of erased values.

**Tried.** No fix yet. Putting the key in first, as the manual says, avoids it.

**Left to try.** Keeping the signed list with the settings, and taking both at a start with that key.

**Test.** `TestBugAnOldBackupRevivesAnErasedValueIfTheKeyCameLate`, in internal/testing/acceptance/values.
