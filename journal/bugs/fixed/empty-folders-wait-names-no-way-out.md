# empty-folders-wait-names-no-way-out: an empty folder waited for an absent peer, and did not say how to go on

**Status:** fixed.

**Found by.** The stories of real nodes, once their judge was made stricter: seed 119.

**How it showed.** The refusal named the peer, but not `--accept-old-disk`.

**Cause.** Only the refusals of a known copy and of a damaged log named that flag. An empty folder whose key may be new has neither.

**Fix.** Every refusal that says what the floor waits for also names the flag.

**Cost.** None.

**Test.** `TestScriptedStories` in internal/testing/stories. Every random story now demands the same.
