# locked-log-is-erased: one start of an encrypted folder whose key files are not yet back cuts its log to nothing

**Status:** fixed.

**Found by.** An independent check of the operator's tools.

**How it showed.** `key` and `encryption*` had been backed up apart. After `serve --db` without them, `ops.log` had 54 bytes.

**Cause.** The folder passed for plain. With no readable header, frame or journal, the whole log passed for a torn save.

**Fix.** `oplog.CheckVersion`, which runs before a key is made, refuses a folder in which neither the log's header nor either copy of the journal's facts can be read. Damage to the log alone is repaired as before.

**Cost.** If all three files are damaged at their starts, the owner has to begin with an empty folder.

**Test.** `TestAnEncryptedFolderWithoutItsKeysIsLeftAsItIs` in the root package.

**An independent try at breaking it.** Serve and encrypt on a folder with only its log and journal, and serve with only its log; the first two left it whole, and the last still erased it.

**An independent try at breaking it.** Four commands with the key files missing, and three overlaid folders; the log stayed. With the journal missing too, it was still cut (locked-log-without-journal).
