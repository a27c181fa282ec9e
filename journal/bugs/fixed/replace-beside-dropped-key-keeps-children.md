# replace-beside-dropped-key-keeps-children: a `REPLACE` in the transaction that dropped a foreign key did not cascade

**Status:** fixed.

**Found by.** An independent check of conflicts and migrations, on real processes.

**How it showed.** The child was gone inside the transaction, and back after the commit.

**Cause.** An old life of the key rejoined the row, and the `REPLACE` did not name it.

**Fix.** The old life is ended, and no life rejoins its row.

**Test.** `TestAReplaceCascadesInTheTransactionThatDropsAForeignKey` and `TestARowThatIsEnteredAgainWithinOneMillisecondOutlastsItsForeignKey`.

**Cost.** See [adjustments](../../adjustments.md).

**An independent try at breaking it.** A replacement by UNIQUE, by UPDATE OR REPLACE and by delete and insert, with a new child, and rolled back; the children were right on the writer and a peer. A REPLACE before the drop was refused.
