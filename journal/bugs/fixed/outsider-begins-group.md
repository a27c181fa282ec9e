# outsider-begins-group: a key with no right to a group could leave it unsynced for good

**Status:** fixed.

**Found by.** An independent check with crafted messages, on real processes. The fix of [half-filled-disk-hears-its-echo](half-filled-disk-hears-its-echo.md) caused it.

**How it showed.** A member of the south, a revoked key or a stranger stated the north as begun to one of its members. They were all unsynced from then on, and a new member never answered.

**Cause.** Any member, and any key that had brought an operation, was believed about any group.

**Fix.** A peer is believed only about the groups of which it is a member. An honest carrier's grant may come after its backlog, so a key that is not known to be revoked may also begin a group of which it has brought an operation.

**Test.** `TestAPeerSpeaksOnlyOfTheDownloadsOfItsOwnGroups` in internal/sync/engine/standing_test.go fails without the fix.

**Cost.** None. A member of the group, or a key that holds an operation of it which the replica lacks, can still do this where no honest member is a final source.

**Attempts to break it.** An independent check cut off a download from an honest member whose grant came after the backlog. It counted as begun, its echo did not complete it, and that member did. No crafted messages were tried.
