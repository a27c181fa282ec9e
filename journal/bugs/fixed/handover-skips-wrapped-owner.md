# handover-skips-wrapped-owner: a replacement skips a column that a policy compares with author() through a function

**Status:** fixed.

**Found by.** An independent check of the operator's tools, on real processes.

**How it showed.** A policy says `coalesce(assignee, creator) = author()`. After `replace`, the rows still have the revoked key, and the new device may not change them.

**Cause.** Only a bare column counted as compared with `author()`.

**Fix.** Every column in the compared expression counts. As before, a cell changes only if it holds the lost key and nothing else.

**Test.** `TestAReplacementHandsOverColumnsThatAPolicyComparesThroughAFunction` in renew_test.go.

**Cost.** None is known. A key that is only a part of a cell, as in `substr(id, 1, 64) = author()`, is still not rewritten.

**Attempts to break it.** An independent check replaced a device under policies with `lower` and `CASE` over columns of the key. The rows were handed over.
