# unhashed-group: a hub's state hash left out rows that it showed

**Status:** fixed.

**How it showed.** Two hubs with different tables reported the same `state_hash`, and on one hub `status` and `verify` gave different hashes.

**Cause.** The status hashed a list of the groups that exist now, while the tables show every partition.

**Fix.** The status and `verify` both take the hash from the tables' own state, which covers just the partitions that it shows. A hub also lists each group that has a
history, and an answer's `groups` come from the snapshot that it read.

**Test.** `TestTheStateHashCoversEveryRowThatShows` in groups_agree_test.go. It fails without the fix with "the state hash is the same with one more row". The first
reproduction now passes.

**Cost.** None known.

**Attempts to break it.** An independent check read the diff, and ran three seeds of `TestRandomRunsWithGroups` 96 times each on two cores of a loaded machine, with no failure. Those compare each member's hashes with the hub's.
Nothing was found.
