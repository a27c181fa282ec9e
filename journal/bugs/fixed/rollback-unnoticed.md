# rollback-unnoticed: a disk's snapshot, or a browser's restored profile, answers from its old rows

**Status:** closed, as a limit of any system. [The proof was attacked](../../attacking-the-proofs.md).

**Found by.** An independent reading of the documents.

**How it showed.** A phone's snapshot was put back while its hub was away. After five seconds it answered without its own write, with `"synced": false`. This file also stands for restart-answers-in-five-seconds and browser-restore-unnoticed.

**Cause.** The disk has the bytes of an ordinary restart, which must work offline. No rule that goes by the disk can tell the two apart. The first peer that has a later write or note does.

**Why no fix can keep offline restarts.** Let a device stop, and take a snapshot of its machine. In one history the device then starts with no peer in reach, and must answer.
In the other it starts, writes, and stops; the snapshot is put back; and it starts with no peer in reach, at the same time as in the first. It must then not answer.
Every byte, file number and time that the program can read is the same at those two starts, so it does the same in both. It needs state that the snapshot does not cover: a peer, a person or hardware.

A counter in another folder, such as the user's home, would catch a snapshot of only the data's volume. It was not built: a machine's snapshot takes that back too, and a service, a container or a phone has no such place.

**What is left to try.** `serve --restored` and `Options.Copied` let an owner say so. A browser has no such word yet. A counter outside the disk, as in a TPM, would detect it where there is one.

**An independent try at breaking it.** `serve --restored`, then a restart without it, a join and a drop; it waited until a member came, and let nobody in meanwhile.

**Remedy.** [The session token](../../the-session-token.md) is state outside the disk. A client that carries one is never answered without its writes, and its first call stops the answers to everyone else.

**The part that could be fixed.** A backup without `origin*` that is copied over the folder leaves the folder's own marks, so its bytes differ from a restart's. `origin-pulse` now has the folder's progress, and a folder that is behind its pulse is old.

**Tests.** `TestASnapshotAnswersNobodyOnceAClientHasShownItsLostWrite`, `TestASnapshotDoesNotShowAClientLessThanItHasSeen` and `TestABackupWithoutMarksThatIsCopiedOverTheFolderIsKnownForOld` in internal/testing/acceptance/catchup.
