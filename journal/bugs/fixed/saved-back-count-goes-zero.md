# saved-back-count-goes-zero: a row that is saved back by REPLACE loses its count if another device has replaced its parent

**Status:** fixed.

**Found by.** An independent check of the fixes to rows, on real processes.

**How it showed.** Two devices both enter an order, and one a line of 400. That one replaces the order. The other, which has seen the line, saves it back by `REPLACE`. When they meet the line shows 0, which nobody wrote.

**Cause.** The `REPLACE` adds 0 and names both inserts of the order, so it held. The insert that had the 400 named only one, so the fold took it for stale and left its count out.

**Fix.** The fix of [stale-insert-adds-up](stale-insert-adds-up.md) was undone, so no insert is stale.

**Test.** `TestALineThatIsSavedBackKeepsItsCountWhoeverReplacesItsOrder` in nested_keys_test.go, which gives 0 without the fix.

**Cost.** [stale-insert-adds-up](stale-insert-adds-up.md) is open again.

**Attempts to break it.** An independent check ran the first case again, whole and statement by statement, and the line kept its 400. Replicas agreed in 68 random histories on real processes, with groups, revocations, kills and fresh replicas.
