# hidden-namesake-keeps-deleted-photo: a deleted row's child kept its photo while a new row of that key was hidden

**Status:** fixed.

**Found by** an independent reading of the code, and then reproduced through the Go library.

**How it showed.** A person was deleted, with the row of her photo. A new person with the same key lost a unique bed, and was listed as a conflict. The old photo was not erased (P178).

**Cause.** `mayBeRestored` went by the parent's key, and not by the life that the child belongs to.

**Fix.** Such a child counts only if it shows in the view in which every listed hidden conflict has been applied. Hidden lives already went by that view.

**Test.** `TestTheChildOfADeletedRowLosesItsValueThoughANewRowOfThatKeyIsHidden`, in internal/testing/acceptance/values. `TestTheDescendantsOfAHiddenRowKeepTheirValuesUnderAllRules` guards the other side.

**Cost.** None.

**An independent try at breaking it.** Children of two hidden parents, cycles, moved children and reused keys, in five runs, two on databases that d1b82ab3 had made; all 30 photos came back with their rows.
