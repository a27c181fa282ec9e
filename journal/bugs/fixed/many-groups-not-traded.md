# many-groups-not-traded: two members of dozens of groups, who knew of none of each other's grants there, traded only some of them

**Status:** fixed.

**How it showed.** An independent check suspected it while attacking [second-group-credentials](second-group-credentials.md), and another ran it. Two volunteers were each enrolled in the same 40 groups by a different coordinator, and were then linked only to each other. After 30 s they had traded 31 of those groups. They did not claim to be synced. With 20 groups they traded all.

**Cause.** A reader could send 16 `Credentials` on a link, one for each group that its list left out, and the sender kept 64 operations of them. Groups that the two did not share used up both bounds too, and every new link began with the same groups.

**Fix.** A reader that has been sent a list shows its grant in every group that is left out, as fast as the link takes them. The sender checks them for as long as the key is within what it may waste.
It has further room, up to 256 operations and 2 MiB in all, only for credentials that let a member read another of the sender's own groups. If it must turn any away, it closes the link without blame once its log has the grants that it took, so the next link gets further.
A stranger may still send 16, and make a link hold 64 operations and 1 MiB.

**Test.** `TestTwoMembersOfManyGroupsTradeThemAll` in groups_rights_test.go has the reproduction's 64 groups, 4 among 70 that are not shared, and 270, which then needed a second link ([now they do not](many-groups-slow-on-phones.md)). Each fails without the fix with "it did not come about within 30s that two linked members converge".
`TestAStrangerMayShowOnlyAFewCredentials` and `TestCredentialsAreNotCheckedBeyondWhatAKeyMayWaste` in internal/sync/engine/access_test.go hold the bounds on checking. No test reaches the bound of 2 MiB, or fills the link with credentials.

**Cost.** Protocol: the bound of 16 now counts only `Credentials` that are empty or precede the first `Start`. A member can make a link hold twice the bytes, and a member or a former one can have its whole allowance of waste spent on checking them.
Two devices that share hundreds of such groups link again for each 250 or so. A reader looks up its grant in each group that is left out whenever grants change.

**Attempts to break it.** An independent check tried 64 to 1,000 groups, with unshared ones, both sides dialling and a kill, and all were traded. It took 6 s for 300, but 29 to 40 s for 600 and 108 s for 1,000, mostly in waiting, which is [many-groups-still-slow](many-groups-still-slow.md).
