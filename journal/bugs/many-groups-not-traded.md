# many-groups-not-traded: two members of dozens of groups, who know of none of each other's grants there, trade only some of them

**Status:** open.

**How it showed.** A reviewer suspected it while attacking [second-group-credentials](second-group-credentials.md), and another ran it. Two volunteers were each enrolled in the same 40 groups by a different coordinator, and were then linked only to each other. After 30 s they had traded 31 of those groups. They did not claim to be synced. With 20 groups they traded all. Nothing is lost, and any peer that knows the grants of either ends it.

**Cause.** A reader may send 16 `Credentials` on a link, one for each group that its list leaves out, and the sender keeps 64 operations of them. Both must be in more groups than that, since either one's credentials are enough.

**Fix.** None was built, for lack of time. To renew the link once the 16 are spent would help only if some of those 16 groups are shared. A whole fix needs a rate in place of the count, a sender that forgets a credential once its log holds the grant, and a way to tell the reader that there is room again.

**Test.** `TestBugTwoMembersOfManyGroupsTradeOnlySome` in bug_many_groups_not_traded_test.go is expected to fail, with "it did not come about within 30s that two linked members converge".

**Cost.** None.

**Attempts to break it.** None yet.
