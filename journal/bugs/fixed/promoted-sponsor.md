# promoted-sponsor: a promoted coordinator's puppets escaped pacing

**Status:** fixed.

**How it showed.** A coordinator that had once written as a volunteer enrolled puppets. Each was its own sponsor, and counted as an independent member.

**Cause.** The sponsor was found through the grant that the maker's chain began with, and not the one that made the puppet.

**Fix.** It is found through the grants that the making operation uses.

**Test.** `TestAPromotedCoordinatorSponsorsItsPuppets` in internal/core/ledger/access_test.go. It fails without the fix with "the thief's own puppet counts as an independent member". The first reproduction now passes.

**Cost.** One read of the log, for an operation whose grant was made by a promoted key.

**Attempts to break it.** An independent check gave the thief its roles in three other orders, one of them twice, and restarted. Its puppets had it for their sponsor, and none was independent.
