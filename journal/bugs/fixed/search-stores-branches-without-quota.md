# search-stores-branches-without-quota: a search on a member's word stored cancelled branches with no quota

**Status:** fixed.

**Found by** an independent check with a lying peer.

**How it showed.** A member said that it lacked 30 operations whose parents were 600 branches of its own. The hub stored 300 MB.

**Cause.** What the search found live was imported with all its ancestors, as the owner's own file is.

**Fix.** Such an import takes only operations that are live and followed when their turn comes, and the search ends at the first refusal. So the author's allowance bounds it, and a fifth branch ends it.

**Test.** `TestASearchOnAMembersWordStoresNoCancelledWork` in internal/node.

**Cost.** A live operation with a cancelled ancestor has to come by a list. The live operations that a search brings are still not paced by their sponsor's share.
