# leaver-erases-during-backlog: an author that had left erased a live row's photo while that row was on its way

**Status:** fixed.

**Found by** an independent try at breaking [leaver-keeps-own-values](leaver-keeps-own-values.md), whose fix caused it.

**How it showed.** A deletion was undone while the author was closed. At its next start a stale follower gave it the word and the time, and it erased the only copy before the hub's backlog had come (P179).

**Cause.** A peer's time counted as soon as the author's own log lacked the row, however old that log was.

**Fix.** A peer's time counts only once the author has fetched the group from every linked member who may read it.

**Test.** `TestAnAuthorThatHasLeftTakesAPeersTimeOnlyOnceItIsLevel`, in internal/values.

**Cost.** While a linked member has left that group too, only the author's running time counts.

**An independent try at breaking it.** A killed author, a slower line, and a link that breaks in mid-backlog; the first two held for 9 s, and the last lost the photo (broken-backlog-erases-live-photo).
