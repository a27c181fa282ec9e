# cascade-saves-trigger-updates: a plain DELETE saves what a trigger does to a row that its cascade then removes

**Status:** fixed.

**Found by.** An independent check of the netting of row changes, on real processes.

**How it showed.** Lists and cards both cascade from boards, and a trigger on cards keeps each list's total. One device deletes a board while another moves its list and three cards to another board. They survive, with a total of 0.
With no race, the `DELETE` was refused as `cross_partition` if the lists were in a group, and as `forbidden` for a role that may delete only boards.

**Cause.** The writer saved every update to a row that a cascade then removed, even one that a trigger had made during that cascade. So it saved the lowering of the total, and not the removals which that answered.

**Fix.** The part of the fix of [netting-misses-two-cases](netting-misses-two-cases.md) that saved updates before a cascade was undone. Nothing is saved of what a statement does to a row that its own cascade removes.

**Test.** `TestWhatATriggerDoesToARowThatItsCascadeRemovesIsNotSaved` in netting_test.go. All three of its cases fail without the fix.

**Cost.** The second case of [netting-misses-two-cases](netting-misses-two-cases.md) was open again for a time.

**Attempts to break it.** An independent check ran the three cases again on real processes, tried triggers that run before the delete, recount or upsert, and raced 5,400 random transactions with triggers, whole and statement by statement. The writer always matched SQLite, and the 83 races that differ also did before the undone fix. The cost reaches a trigger's total too: a transaction that deletes a card and then its board saves that delete and not the lowering, so a list that survives counts 3 for 2 cards.
