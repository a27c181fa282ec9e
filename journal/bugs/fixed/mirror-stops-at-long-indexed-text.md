# mirror-stops-at-long-indexed-text: one long note in an indexed column stopped the mirror

**Status:** fixed.

**Found by** an independent check of the mirror.

**How it showed.** With an added B-tree index, a text of 3,000 letters ended the mirror at each start.

**Cause.** PostgreSQL refuses such an entry, and the mirror took that for final.

**Fix.** An added index that cannot take a value is dropped, and its definition is logged. That covers an expression that fails too. See [the rule](../../a-mirror-that-goes-on.md).

**Test.** `TestOnlyAnIndexThatCannotTakeAValueIsDropped` in examples/mirror.

**Cost.** The table's other added indexes are built again that once.
