# reloading-a-tree-stalls-replica: deleting a tree and loading it again soon stalls the replica, and drains the writer's allowance

**Status:** fixed.

**Found by.** An independent check that ran plain SQL on real processes.

**How it showed.** A rota of 100 shifts, each with a slot, was deleted and loaded again with the same keys. The twelfth insert of the slots took 7 s, and held up syncing and a revocation for as long. A reload cost 16 KB at first, and up to 460 KB later.

**Cause.** For each reference that a row had ever had, the writer multiplied out every ending of every insert of the parent, and trimmed the result after each single product. Nothing bounded that work.
Nearly all the alternatives supposed that the writer's own earlier work was cancelled.

**Fix.** Each ending is taken once for a reference, and a condition is trimmed once for each operator. A cause makes no provision for the cancelling of its writer's own inserts and deletes, since a cut that cancels those cancels the insert too.
Once a transaction has had a fixed share of work, only the references that rows have now are weighed.

The twelfth insert now takes under 0.1 s, and each reload costs 38 KB. With twelve devices that have taken turns 110 times, 40 rows take 0.7 s on a loaded machine.

**Test.** `TestReloadingATreeCostsNoMoreEachTime` in retyping_test.go, and `TestWorkingOutACauseStaysCheapAsATreeIsReloaded` and `TestWorkingOutACauseIsNotQuadraticInTheLivesOfAParent` in internal/store/tables/causes_test.go.
Without the fix the first has a cost that doubles, and the second counts 101,506 allocations for one row. Without the share of work, the third takes 7 times the work for 3 times the keys.

**Cost.** A row may inherit in two more cases, both only after a later change of verdicts. Nothing is lost in either.

- The writer's earlier inserts or deletes are cancelled and its insert is not, as when they needed different grants, and the old row would have been gone for another reason.
- The share of work was spent, the write that gave the row its reference is cancelled, and the reference before that is broken too.

Devices that take turns to reload those 200 rows still pay 130 to 520 KB each time, since each cause provides for the revocation of the others.

**Attempts to break it.** An independent check had eight devices take turns to reload 2,400 rows. The 13th reload took 1.3 s, against 9 s before the fix, and the 23rd 2.5 s. No row inherited. A writer whose earlier work is cancelled under another grant was not tried.
