# leaver-forgets-unshared-photo: once a deleted row was back, an author that had left did not count its only copy as unshared

**Status:** fixed.

**Found by** an independent try at breaking [leaver-keeps-own-values](leaver-keeps-own-values.md).

**How it showed.** `sync` ended well, and the author went on fetching the group (P175).

**Cause.** A follower's word that no row names the value stood until a keeper took the value.

**Fix.** The word does not count while the author's own log names the value, and the followers are then asked afresh. An author that [has dropped the group](dropper-keeps-own-values.md) has no such log, and keeps the word until it restarts.

**Test.** `TestALeaversValueIsUnsharedAgainOnceItsRowIsBack`, in internal/values.

**Cost.** None.

**An independent try at breaking it.** A row that came back by a revocation, and under another key while the author was killed; the photo counted as unshared both times.
