# warned-write-ends-copy-wait: one write by a command ended a copied folder's wait for its peers

**Status:** fixed.

**Found by.** An independent check of the operator's tools, on real processes.

**How it showed.** A founder was restored from an old copy, and a command wrote in the north, with the warning. `serve` was then started with its peers down. After 5 s it answered without its own later write in the south, and a write there forked its key.

**Cause.** A command marked a copy as the original once it had saved something, so that it would warn only once. That mark was also all that made `serve` wait.

**Fix.** A copy that remembers a peer, or whose log shows another member, is marked only when it has caught up or its owner has accepted it.

**Test.** The last case of internal/cli/testdata/copy.txtar fails without the fix with "no match for `has been copied or restored`".

**Cost.** Such a folder warns before the first write of each command, until `sync` has ended well or `serve` has answered. The warning says how to end that.

**Attempts to break it.** An independent check wrote by command in a copied founder that is synced only by files. Its `serve` still waited, and new devices that it enrolled by file answered at once.
