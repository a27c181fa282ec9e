# leaver-never-syncs-again: once a value was erased in a group that its author had left, the author's `sync` always failed

**Status:** fixed.

**Found by** an independent attempt to break the rule for last copies.

**How it showed.** The value counted as unshared for good.

**Cause.** The new audit had no word for a value that its keeper no longer needs, so the hub said that it awaited the value.

**Fix.** The audit has that word, which an author heeds only in a group that it has left.

**Test.** `TestAnAuthorThatHasLeftStillSyncsOnceItsHubHasErasedAValue`.

**Cost.** None.

**An independent try at breaking it.** A small and a large value were overwritten with NULL after their author had left the group, or dropped it; sync with the hub's address ended well, with and without serve.
