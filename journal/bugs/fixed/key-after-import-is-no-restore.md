# key-after-import-is-no-restore: a key that was copied in after the import answered without its writes

**Status:** fixed.

**Found by.** An independent check of the operator's tools, on real processes.

**How it showed.** `import` in an empty folder made a new key. The owner then put the real key in its place. The device read its old rows, and its next write forked the key.

**Cause.** The floor is saved with the key for which it holds, but a start that found another key used the floor all the same.

**Fix.** Such a folder counts as restored from its key, unless `new-key` names the key.

**Test.** `TestAKeyThatIsPutInAfterTheImportCountsAsRestored` in internal/testing/acceptance/catchup.

**An independent try at breaking it.** Put the key in after a backup with a short wait for erasure; the wait was lost (late-key-forgets-erase-after).
