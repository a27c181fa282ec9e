# stayed-child-lost-to-twin: a child under a deferred key is hidden if its parent is put back while another device inserts that parent

**Status:** fixed.

**Found by.** An independent check of the fixes to rows, on real processes.

**How it showed.** Two devices both enter an order and its line, and one a parcel on that line. That one, in one transaction, replaces the order and puts the line back, and the parcel stays. When they meet it is hidden, though nobody deleted it.

**Cause.** The insert that the parcel named had become stale. It still stood only if the first sound insert was a `REPLACE`, and the other device's insert came first.

**Fix.** The fix of [stale-insert-adds-up](stale-insert-adds-up.md) was undone, so no insert is stale.

**Test.** `TestAChildThatStayedOutlastsAConcurrentInsertOfItsParent` in nested_keys_test.go, which loses the parcel without the fix.

**Cost.** [stale-insert-adds-up](stale-insert-adds-up.md) is open again.

**Attempts to break it.** An independent check ran the first case again, and the parcel stayed. Replicas agreed in 68 random histories on real processes, with groups, revocations, kills and fresh replicas.
