# ties-stop-at-ten-thousand: deleting an empty parent split the rows beyond the first 9,999

**Status:** fixed.

**Found by.** An independent check of large rows and tables, on real processes.

**How it showed.** Two devices had loaded the same 12,000 items under two depots. Deleting the empty one took 10,005 off the total.

**Cause.** Ties that did not fit in the delete's operation were skipped.

**Fix.** Ties are operations of their own, as many as it takes. See [adjustments](../../adjustments.md).

**Test.** `TestADeleteTiesMoreRowsThanAnOperationHolds`.

**Cost.** They are charged to the deleter's allowance.

**An independent try at breaking it.** 21,000 rows, a REPLACE of the empty parent and a kill straight after; the total held on the writer and a peer.
