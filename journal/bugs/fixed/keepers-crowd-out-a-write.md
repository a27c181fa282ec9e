# keepers-crowd-out-a-write: a stolen lead could make an honest write need more parents than it may have

**Status:** fixed.

**How it showed.** The fix of [grant-ladder](grant-ladder.md) caused it. A lead gave itself 513 grants, used each once in a group, forked, and revoked each with a mark on the next one's use. After the founders had revoked it, a recruit within the cut could not write there, and others' writes left her head unnamed. Separately, a roving coordinator's first write in a group failed among 2,048 heads, if a forked key had opened the group.

**Cause.** A writer added keepers for the marked operation that a keeper needs, and so on without end, though the mark exempts that operation. And it left no room for an opener's keepers.

**Fix.** A marked operation is named without keepers of its own, so each further keeper is of a higher rank. The opener's keepers are counted.

**Test.** `TestAChainOfKeepersStopsNoRecruit` and `TestAnOpenersKeeperHasRoomAmongManyHeads` in internal/core/ledger/lineage_test.go. They fail without the fix with "the operation mentions 1027 others" and "seq 1 with 1025 parents".

**Cost.** Where the marked operation uses another grant than the one that it keeps, a reader may have to look the mark up, and so to save the write's parents first.

**Attempts to break it.** An independent check read it against the parent rule, and ran only the existing tests. A keeper with marks is in the root, so its mark always counts for the operation that names it. The opener that is counted is the one that is named. Nothing was found. Keepers can still double with each rank, so a head under some ten ranks of forked keys is left unnamed.
