# rejoined-life-takes-offline-writes: an offline recount of a removed row replaced another row's count

**Status:** fixed.

**Found by.** An independent attempt to break adjustments, on real processes.

**How it showed.** After a foreign key was dropped, the hall's 400 of water became the 2 that a phone had counted at the closed gym.

**Cause.** The first version of adjustments let a hidden life rejoin its row, and undid only the writes that had come.

**Fix.** No life rejoins its row. If a delete cannot end the life alone, the change is refused. See [adjustments](../../adjustments.md).

**Test.** `TestDroppingAForeignKeyChangesNoCount` demands the refusal.

**Cost.** A person must delete the row and enter it again before such a change.

**An independent try at breaking it.** An offline recount and addition on a removed life that had come by file, in both orders of the inserts; the foreign key's drop was refused or taken, and the count stayed 400.
