# rebound-parent: two honest replicas took 21 minutes over 2,000 operations

**Status:** fixed.

**How it showed.** The reader held one operation of a puppet, and the sender a cancelled chain of another whose tag began alike.

**Cause.** When an entry proved to mean another chain it was bound afresh, but the records that waited for it went on waiting for the old binding, each for half
a second.

**Fix.** They are woken when the entry is bound afresh.

**Test.** `TestChildrenOfAnEntryThatIsBoundAfreshAreWoken` in internal/testing/sim/twins_test.go. It fails without the fix with "two honest replicas took
21m20s". It is the first reproduction, under a new name, and now passes.

**Cost.** None known.

**Attempts to break it.** An independent check had liars plant one puppet's operation before or while the honest peer sends the other's chain of up to 400, on lossy paths: see [the sieges](../../sieges.md). Nothing was found. Longer chains were not tried.
