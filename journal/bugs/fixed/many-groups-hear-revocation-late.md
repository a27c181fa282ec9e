# many-groups-hear-revocation-late: a device that was revoked in many groups heard of one every two seconds

**Status:** fixed.

**Found by.** An independent check of groups and access, on real processes.

**How it showed.** A hub revoked a linked volunteer of 30 groups. The volunteer took 50 s to hear of them all, and meanwhile answered writes in the rest, which were cancelled.

**Cause.** A lost group is asked for alone. Each request is an opening of the list, and `limit.Openings` allows a link one every two seconds, so that no sender can keep a reader busy with them.

**Fix.** An opening is refunded once the group that it asked for is lost by the device's own log. That takes a valid revocation, so a sender's word earns nothing. The case above takes 4 s. Beyond 64 groups there is another cause: see [many-lost-groups-unheard](many-lost-groups-unheard.md).

**Test.** `TestADeviceThatIsRevokedInThirtyGroupsHearsOfAll` in internal/testing/sim fails without the fix with "has heard of 19 revocations of 30".

**Cost.** None that is known. The sender charges for each opening as before.

**Attempts to break it.** An independent check revoked a device in 30 groups and granted them again, three times on one link. It heard of all each time, in 2, 12 and 15 s. A lying sender was not tried.
