# dropped-key-keeps-thiefs-cascade: a foreign key that is dropped between a theft and its revocation keeps what the thief's cascade did

**Status:** open. Nothing is lost unlisted any more.

**Found by.** An independent check of rows under load, once. It then repeated under rules 2 and 3.

**How it showed.** A thief deleted a shelter, and the sole founder dropped the tasks' foreign key. The revocation brought the shelter back without its tasks, whose writes were listed as `stranded` (P84).
Under `SET NULL` the tasks kept their NULLs, and nothing was listed.

**Cause.** Before the drop, the founder [deletes the hidden rows and writes the NULLs](../adjustments.md). Those writes do not depend on the thief's.

**Fix.** In part. A reference that was cleared in vain is listed as `stranded`, and one call writes it again.

**Left to try.** Under rules 3, partings in place of the deletes.

**Test.** `TestAReferenceThatWasClearedForAThiefIsListed`. `TestBugRevokingAThiefUndoesACascadeWhoseKeyWasDropped` is expected to fail.

**Cost.** Every list of conflicts examines each row in which a founder has written such a NULL.
