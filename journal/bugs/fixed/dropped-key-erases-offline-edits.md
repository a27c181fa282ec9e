# dropped-key-erases-offline-edits: dropping a foreign key erased an offline phone's edits of a row that showed

**Status:** fixed.

**Found by.** An independent check of conflicts and migrations, on real processes.

**How it showed.** A phone added 100 and wrote a note. The founders dropped a foreign key, and both were gone, with no conflict.

**Cause.** A cascade had once removed a row with that key. The purge wrote over that hidden life and recounted, at the present time. Its NULLs and deletes had that time too.

**Fix.** The hidden life is ended by a delete just behind its own inserts, and a NULL comes just behind the reference that it clears.

**Test.** `TestADroppedForeignKeyUndoesNoConcurrentWrite` and `TestTheNullOfADroppedForeignKeyUndoesNoConcurrentMove`. `TestOnlyAPersonsWriteBeatsAnother` searches for the whole kind.

**Cost.** A drop is refused if a hidden life is no older than its row. See [adjustments](../../adjustments.md).

**An independent try at breaking it.** Drops by SQL and by proposal, with writes on their way; the random stories held, but a life that rejoins brings late writes into the other row (rejoined-life-takes-offline-writes), and two submitters subtract twice (two-submitters-subtract-twice).
