# leaver-keeps-own-values: an author that has left a group keeps its values there, even once their rows are deleted

**Status:** fixed.

**Found by** a reading of the documents against their earlier promises.

**How it showed.** A volunteer moves to another group, and an evacuee's row is later deleted. The volunteer's device keeps the details that she typed, until it follows the old group again.

**Cause.** Only a device's own rows may condemn its own value, and it no longer gets that group's rows.

**Fix.** A follower's word is only a reason to look. The author offers its values in a left group again, ten times in each wait. Once a follower calls one unnamed, the author lingers in the group, which fetches its operations and shows none.
Each sweep then builds that group's rows on a private copy of the tables, as following the group again would. The wait runs while the author's own log has a write of the handle and no row or listed conflict names it, and ends in an erasure only if a follower agrees.
So a liar can make the author fetch a group, or put an erasure off. To cause one it needs what it would need against a follower: a valid deletion, and to hide all later work for the whole wait.

**What it does not cover.** [dropper-keeps-own-values](dropper-keeps-own-values.md).

**Test.** `TestAnAuthorThatHasLeftErasesItsValueOnceTheRowIsDeleted`, `TestAnAuthorThatHasLeftGoesByItsOwnLog` and `TestAnAuthorThatHasLeftErasesThoughItOnlySyncs`, in internal/testing/acceptance/values.

**Cost.** For the length of such a wait, a narrowed device downloads and stores the left group's operations, and each sweep reads all stored rows and builds the group's in memory. New values are not looked for meanwhile.
Its `sync` may take 4 s longer. The wait may begin a tenth of its length late.

**What failed.** Erasing on a hub's word was built first, and [a stolen hub's key then destroyed the only copy of a live photo](../../last-copies-of-values.md).
Three honest followers never gave the word: a group's only follower, which is never synced there; one that still held its own copy; and one that saw the lingering author as a follower. Each now tells the value's author.

**An independent try at breaking it** found [leaver-erases-during-backlog](leaver-erases-during-backlog.md), which it had caused, and [leaver-forgets-unshared-photo](leaver-forgets-unshared-photo.md).

**An independent try at breaking it.** A deletion was undone while the author was closed, and the author then met a stale follower and a hub with a backlog; it erased the live photo's only copy (leaver-erases-during-backlog). A plain deletion was erased, and an undone one kept over fast links, though no longer counted as unshared (leaver-forgets-unshared-photo).
