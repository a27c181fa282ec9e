# cancelled-grant-shows-rows: an answer that covered no group had a group's frozen rows

**Status:** fixed.

**How it showed.** A phone whose grant had fallen with its coordinator's answered `groups: []`, with the rows of its old group.

**Cause.** A key with no known grant counted as a newcomer, whose tables showed every partition.

**Fix.** The tables show just the groups that are followed, for a newcomer too.

**Test.** `TestADeviceWhoseGrantIsCancelledHidesItsGroup` in groups_agree_test.go, which is the first reproduction. It fails without the fix with "the answer covers the
groups [], and has the rows".

**Cost.** A joining device whose grant comes after its group's history shows that group's rows in one go, when the grant has come.

**Attempts to break it.** An independent check ran the random stories of [last-revocation-unheard](last-revocation-unheard.md), and looked at every answer on the way. None had a row of a group that it did not cover. Those grants were revoked, and did not fall with their granter's.
