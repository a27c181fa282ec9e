# dropped-keeper-holds-copy: a restored device waits though every peer is up, if one of them has dropped its group

**Status:** open.

**Found by.** A recorded load on eight real replicas, with restores and drops.

**How it showed.** One replica was still `catching_up` at the end (P8). Its refusal named the peer and the remedies.

**Cause.** Since [keeper-that-dropped-counts-as-asked](keeper-that-dropped-counts-as-asked.md), such a peer never counts as asked, since its `dropped.*.ops` may have the device's writes.

**Fix.** None has been built. Left to try: have that peer name the device's last operation in those files.

**Cost.** None.

**Test.** `TestBugAKeeperThatHasDroppedAGroupHoldsACopy` in acceptance/catchup is expected to fail.
