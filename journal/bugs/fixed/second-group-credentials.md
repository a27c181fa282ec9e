# second-group-credentials: two linked members of two groups never traded the second

**Status:** fixed.

**How it showed.** Each knew the other as a member of the north, and neither had heard of the other's grant in the south. Their writes in the south never crossed.

**Cause.** Credentials were shown once, only after a refusal, and only for one grant. They were taken only from a key that was no member.

**Fix.** A reader shows its grant in each group that a member's list leaves out, and a sender adds those to the credentials that it has.

**Test.** `TestTwoMembersOfTwoGroupsTradeTheSecond` in groups_rights_test.go. It fails without the fix with "it did not come about within 30s that two linked members of
south converge". The first reproduction now passes.

**Cost.** Protocol: a link may carry 16 `Credentials` in place of one. A member of another group is now shown the grants of each of a device's groups, and not only of its
first.

**Attempts to break it.** An independent check read the bounds on what a link keeps and shows, and found nothing that lets a key read without a grant. A device with more than 16 groups
showed only the first 16 on a link, which is [many-groups-not-traded](many-groups-not-traded.md). Only the first reproduction and the tests were run.
