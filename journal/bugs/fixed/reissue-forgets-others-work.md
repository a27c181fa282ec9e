# reissue-forgets-others-work: work that built on another author's expelled work left the tables

**Status:** fixed.

**Found by.** An independent try at breaking the fix of [invalid-ancestor-strands-work](invalid-ancestor-strands-work.md), which caused it.

**How it showed.** After both devices were upgraded, a child of a re-entered parent was hidden, so was a row that had taken a freed `UNIQUE` value, and a settlement was undone.

**Cause.** Each author signed its operations again apart from the others'. Their depths crossed, and a settlement no longer descended from its write.

**Fix.** An operation waits for the expelled operations of others that it names by a dot or settles, or whose claim it follows. It finds each by its author, time and rows, and takes it as a parent. The running node signs it when those have come. `--give-up-lost-work` ends the wait.

The first version put waiting operations after all the others, on one branch. They could so get a later schema than they were written under, and the key forked anew at each start. They now have one branch of their own.

**Test.** `TestWorkThatRestsOnAnothersExpelledWorkKeepsItsMeaning` and the two tests after it, in internal/store/replica.

**Cost.** Such a transaction is missing until the other author is upgraded. A delete waits for nobody, so another author's expelled write that it had seen is listed as `stranded`, to be dismissed.

**An independent try at breaking it.** The first case again, with kills in place of stops and the devices in the other order; the tables were unchanged.
