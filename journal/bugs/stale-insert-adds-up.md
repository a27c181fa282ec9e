# stale-insert-adds-up: an insert under a deleted parent is added to a new row with its key, if that row's writer had not seen it

**Status:** fixed, where the foreign key is inside the primary key. For the others, see [stale-insert-merges-by-column](stale-insert-merges-by-column.md).

**Found by.** The engineer who fixed [live-thief-parts-retypers](live-thief-parts-retypers.md), which had widened it.

**How it showed.** A volunteer who is offline enters 400 bottles at a shelter. The founder closes that shelter, opens another under its key, and enters 5 bottles there. When they meet it has 405, though a new parent is promised to inherit no child of the old one.
It needs no thief.

**Cause.** An insert after a cascade ends only the writes that it has seen, and two inserts of one key that have not seen each other add up. The fold asked whether any insert of the row had a reference that held, and then counted them all.
The founder cannot sign that it ends all earlier inserts, since it cannot tell the volunteer's from one made under the new shelter.

**Fix.** The fold judges each insert by its own reference. One that its parent does not admit is [stale](../../docs/protocol.md#foreign-keys): it counts as ended, holds up no children, and cannot make its row show.
Nothing is signed for this, so it is a function of the live operations, and the insert counts again if the delete is cancelled. Such a row has only ever had one parent under that key, so the fold needs no new index.
Keys on a cycle of primary keys are exempt, since there an insert's staleness would depend on itself. A writer's cause allows for a parent's stale inserts.

The first version had two faults, which reading found. A transaction that replaced a parent and put its child back with the same count added 0 to a count that had just become stale. It now recounts.
And that child lost the children that SQLite had left it under a deferred key, so a `REPLACE` now takes those over. `TestWhatATransactionPutsBackKeepsItsCountsAndChildren` holds both.

An update names no parent. So, as after any delete and insert, an addition goes to whichever row is there at its time: one that the volunteer makes after the founder's insert, by the clock, counts for the new row.
A stale insert still sets the columns that are no counters, if it is the later.

**Test.** Those in stale_test.go, which all fail without the fix. The first is the reproduction. `TestStaleInsertsAgreeWithReplay`, in internal/store/tables, compares the fold with a plain replay on chains, pairs and cycles of such keys,
and `TestStalenessSpreadsThroughAHiddenCycle` holds a case that it misses. The judge of thefts passed 2,000 seeds from 210000 and 1,500 from 220000, the slow model 150 from 210000, and the replays 20 from 100 for each schema.

**Cost.** What shows has changed, and the format of operations has not. A row's state has a few bytes for each stale insert. Under a parent whose key has been used again, a look at a child's references reads all that child's inserts since its last delete.
Honest stock at a shelter that only a thief had entered now goes with that shelter even if the same item has been entered at an honest one with its key. Other items always did.
The volunteer's change stream does not tell her of the insert that is left out, as it does not for any cascade, and `tidewatch_hidden` does not list it, since the row shows. It is in the row's history.

**Attempts to break it.** A tester ran 84 random histories on real processes, with groups, revocations, withdrawals, kills and fresh replicas, and the replicas never disagreed. But the fix brought new faults: a hidden child that is entered again inherits if its parent has had a `REPLACE`, a saved-back count can become 0, a child that stayed can be lost to a concurrent insert of its parent, the history and the change stream misreport a stale insert, dropping the key revives its count, and a folder of the build before disagrees with a fresh replica.
