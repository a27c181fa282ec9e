# stranger-spoils-every-new-group: a stranger could spoil every group that a restored hub opened later

**Status:** fixed.

**Found by** an independent check with a lying peer.

**How it showed.** It brought the standard raise, stated heads in 12,288 invented groups, and hung up. No phone of a new group ever answered, and the hub kept no true doubt.

**Cause.** A full floor put `Unnamed` in the row from which all later rows are copied. Nothing removed invented rows, and their entries counted against the doubts' bound.

**Fix.** A full floor only marks the root's download as unfinished, and an open group always gets a row. Once the replica answers and its root is whole, it forgets what keys have said of unknown groups that they may not read. That also mends a folder which was spoilt. Doubts have a count of their own. A stranger that has brought an operation is still heeded while the replica waits, since an honest source's grant may come last. See [the rule](../../synced-is-a-lease.md).

**Test.** `TestAStrangersGroupsGoWhenTheFloorOpens` in internal/coverage.

**Cost.** None.
