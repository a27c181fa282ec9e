# cancelled-heads-scan-log: revoking a thief who had written in many new groups read the whole log's index once for each

**Status:** fixed.

**Found by.** The author of the fix of [revocation-in-many-groups-stalls](revocation-in-many-groups-stalls.md), in a profile.

**How it showed.** A thief with a grant for every group wrote once in each of some groups that it had made up. Its revocation then read the index of the whole log once for each group, under the lock, against P85. Every hub does the same work.

**Cause.** When a head is cancelled, the ledger goes back through its partition to find the new heads. It noticed that it was done only on reaching the partition's next operation, and a new group has none.

**Fix.** It stops as soon as nothing is in doubt (`drop.sweep` in ledger/history.go).

**Test.** `TestCancellingAGroupsHeadReadsNothingFromBeforeTheGroup` in internal/core/ledger/writeall_test.go counts the bytes read. With 50 groups that was 60 MB without the fix, and is 22 MB with it, as for one group.

**Cost.** None known. The ledger still goes back from each cancelled head to its parents in that group, which may be old.

**Attempts to break it.** An independent check revoked a key that had written in 300 groups, in half of them among another's writes. That took 0.04 s, and the heads were those of a peer, and the same after a kill. A withdrawal brought every row back.
