# strays: each revival leaked memory on every link of a hub

**Status:** fixed.

**How it showed.** 600 revivals on a hub with 600 quiet groups left 57 MB in use on eight links.

**Cause.** Heads that were listed out of order were noted in a map that was never pruned.

**Fix.** They are kept in a queue, and forgotten with the other entries.

**Test.** `TestHeadsThatAreListedAgainAreForgotten` in internal/sync/engine/quota_test.go. It fails without the fix with "600 revivals, with no new operation,
left". It is the first reproduction, under a new name, and now passes.

**Cost.** None known.

**Attempts to break it.** An independent check ran 800 revivals on a hub with 600 groups, whose readers withheld their credit, their receipts or their acknowledgements. The heap did not grow.
