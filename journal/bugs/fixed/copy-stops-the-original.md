# copy-stops-the-original: trying out a backup stopped the original at its next restart

**Status:** fixed.

**Found by** an independent check of backups.

**How it showed.** A copy of a hub ran for three seconds and answered nothing. The real hub then took itself for rolled back, and waited for an absent phone.

**Cause.** The copy began a new generation and left a note of it at once.

**Fix.** An old folder leaves no note until it may answer in some group. It has shown and written nothing until then. A copy that does catch up with all its past peers is a restore, and still makes the original wait.

**Test.** `TestABackupThatIsOnlyTriedOutDoesNotStopTheOriginal` in internal/testing/acceptance/catchup.

**Cost.** Peers hear later that a restored device's earlier acknowledgements are void. Its pulls still tell them.
