# short-start-keeps-copys-waits: a restored folder kept its old waits for erasure, if its first start was short

**Status:** fixed.

**Found by.** One run of CI under load, in `TestAnOldCopyOfAFolderKeepsOnlyALongWaitForErasure`.

**Cause.** A copy forgot its waits, and distrusted a short `--erase-after`, only when its store of values opened. That happens in the background, after the start has marked the folder as no copy. A start that ended in between left the old waits in force, so a value could be erased early.

**Fix.** The start does it in the files, before it marks the folder. On a full disk it is still left to the store.

**Test.** `TestACopyForgetsAShortWaitBeforeOpenReturns`.
