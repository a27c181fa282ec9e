# owners-word-misses-older-token: a client's token stopped a replica again after the owner's word

**Status:** fixed.

**Found by.** An independent check of session tokens.

**How it showed.** A device that had once been moved lost its disk. After `--accept-old-disk`, the first token made it old again.

**Cause.** The word covers earlier generations, and an empty folder begins in generation 1, whatever the lost one had reached.

**Fix.** The word for an old folder raises the generation to the time in milliseconds. A clock that has gone back behind the last word's brings the old fault back, once.

**Test.** `TestTheOwnersWordCoversTheTokensOfAFolderThatHadBeenRestoredBefore` in internal/testing/acceptance/catchup.

**Cost.** Such a device's receipts are 19 bytes longer.
