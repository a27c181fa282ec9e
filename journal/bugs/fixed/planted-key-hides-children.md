# planted-key-hides-children: a revoked volunteer of any group made another group's supplies and tasks vanish

**Status:** fixed.

**How it showed.** A thief updated, or pointed at, a shelter that did not exist yet. Two coordinators who were apart then both entered it, and the children of the one who lacked the thief's operation were hidden for good.

**Cause.** Any mention made the first true insert look like the reuse of a key. Nothing had removed the row, so the cause was the writer's own grant, which lasts.

**Fix.** The writer's grant is never a cause. A row that was never made gets a cause only for the live writes that gave it counts or children, and that lapses with them. [Stamps and theft](../../stamps-and-theft.md) has the whole rule.

**Test.** `TestAKeyThatAThiefMentionedFirstHidesNoRows` in theft_test.go. It fails without the fix with `got [], want [["water" 40]]`. The first reproduction now passes.

**Cost.** See [stamps and theft](../../stamps-and-theft.md#what-it-costs).

**Attempts to break it.** An independent check ran the first reproduction and the judge, and read how a planted row gets its cause. The attack that worked on planted rows is [long-history-fakes-cause](long-history-fakes-cause.md). The searches are in [Stamps and theft](../../stamps-and-theft.md#the-searches).
