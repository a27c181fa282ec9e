# deep-cascade-is-final: a thief's delete at the top of a very deep tree ends counts for good

**Status:** fixed.

**How it showed.** A thief deletes the root of a chain of 10,003 rows. The founder enters the last one again, with 5 hours where it had 400. After the revocation there were 5, and not 405.

**Cause.** The writer looks at no more than 10,000 hidden ancestors, and took the row to be hidden for certain once it reached that bound.

**Fix.** At the bound it says nothing of the rows above, as at every other bound of a cause.

**Test.** `TestNoDepthOfATreeMakesAThiefsCascadeFinal` in retyping_test.go. It fails without the fix with "got [[5]], want [[405]]".

**Cost.** [deep-tree-row-inherits](deep-tree-row-inherits.md), which lost nothing, and has since been fixed by removing the bound.

**Attempts to break it.** An independent check had thieves remove chains of 900 to 20,010 rows, entered rows again at three depths, killed the replica and revoked them. Every count came back.
