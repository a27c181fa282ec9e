# driver-spins-on-absent-group: a `database/sql` write that waited for one group took a whole core

**Status:** fixed.

**Found by.** An independent check of the clients, on real processes.

**How it showed.** On a restored hub, a wait of 5 s took 6 s of processor time, and its error gave no reason.

**Cause.** The driver repeated a statement as soon as the replica was ready, and a ready replica may still refuse one group.

**Fix.** The driver rests between tries, from 5 to 500 ms, and adds the last refusal to the context's error.

**Test.** `TestAWriteThatAReadyReplicaPutsOffRestsAndSaysWhy` in sqldriver.

**Cost.** A write may start up to half a second after its group is back.

**An independent try at breaking it.** Eight callers at once, with RETURNING, reads, prepared statements and transactions; each kind took 0.02 s of processor time at most, and gave a reason.
