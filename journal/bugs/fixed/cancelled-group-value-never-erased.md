# cancelled-group-value-never-erased: an imported value of a wholly cancelled group was never erased

**Status:** fixed.

**Found by** an independent check of erasable values.

**How it showed.** The value got the root for its label, so it was kept for good and `verify` failed.

**Cause.** The value's group was sought only among the ledger's groups. With the right label it would have stayed too, since a hub is never synced in a group that no list has.

**Fix.** The group is also sought among the log's partitions. Each sweep mends a label whose group has become known, so a value of an unknown group is kept until then, and not skipped. For a wholly cancelled group a hub goes by the root, where its revival would show.

**Test.** `TestAnImportedValueOfAGroupThatIsWhollyCancelledIsErased` in internal/testing/acceptance/values.

**Cost.** None.
