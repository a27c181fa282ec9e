# split-row-shared-stopover-loses-counts: the halves of a split row are taken for one if both pass through the same key

**Status:** fixed, by a refusal.

**Found by.** An independent check that attacked the fix of [split-row-keeps-one-source](split-row-keeps-one-source.md), on real processes. It is older than that fix.

**How it showed.** A row is split into x and y. Two devices that are apart move x and y, each by way of the key t, to z. That has the counts of only one, 41 and not 181. The other's are in the row's history.

**Cause.** Two inserts count as one move if they have one origin and left the same key, even if their branches differ.

**What was tried.** Comparing only the branches was built. It mends this case, and doubles a commoner one: both devices move y straight to z, and only one has heard of x. A device that has heard of only one half
sends the same source whichever half that is, so no rule over these sources is right in both. See [split-row-two-routes-add-up](split-row-two-routes-add-up.md) for why a longer source does not end it.

**Fix.** The fix is a refusal. A row with a counter cannot change its key, under either of the rules, and the message says to delete it, insert it with 0 and recount. No writer signs a source any more. See [lives](../../lives.md). Moves that were signed before keep their results.

**Test.** `TestDevicesThatRenameARowGetOneCountWhateverTheirRoutes` and `TestARowWithACounterCannotChangeItsKey` in acceptance/rows/rename_test.go.

**An independent try at breaking it.** Changing a counter row's key by rowid, and by UPDATE OR REPLACE; both refused.
