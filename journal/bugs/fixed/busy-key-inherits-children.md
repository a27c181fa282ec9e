# busy-key-inherits-children: a key that over 32 devices have saved passes its children to the next row

**Status:** fixed.

**Found by.** An independent check of large rows and tables, on real processes.

**How it showed.** 36 phones saved a shelter with `REPLACE`, and a task was added. A laptop that had been offline meanwhile deleted the shelter and entered another under its key. The new shelter had the task.

**Cause.** A reference covers the inserts of all but 32 authors with one dot for anyone (`insertsSeen`). That dot also covers the laptop's insert, which is shallow.

**What failed.** Leaving the dot out lets a thief push the honest insert out of every reference with 32 puppets, and honest children are hidden once the thief is revoked. The writer cannot tell phones from puppets.
Naming the parent's lives too would only move the threshold, since phones can begin any number of lives.

**Fix.** The fold can tell them apart: puppets get revoked. Under rules 3 the dot is a *last resort*, which counts only while no other dot covers a live insert.
The 32 authors are now those with the latest inserts in the row, since the deepest may all belong to an old row.
Under rules 1 and 2 a reference uses all its dots, and the writer refuses one that needs more, naming the raise.

**Test.** busy_key_test.go in internal/testing/scenario. `TestCrowdedHistoriesUnderRules3` compares the fold with the slow model.

**Cost.** Before rules 3, a reference to a busy parent takes up to 1.5 KB, and a parent that over 126 devices have saved takes no child until the raise. Revoked authors lower that number, to 46 at the least.

**An independent try at breaking it.** 36 devices' REPLACE carried by files, and the deleter then revoked and reinstated; the task showed only under the old row.
