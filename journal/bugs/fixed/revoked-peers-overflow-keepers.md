# revoked-peers-overflow-keepers: after 65 peers, even revoked ones, a fresh copy waited for every member

**Status:** fixed.

**Found by.** An independent try at breaking the fixes for old disks, on real processes.

**How it showed.** All the copy's real keepers were linked, and it waited for a member that had never linked to it.

**Cause.** The first form of [keepers at the peers](../../keepers-at-the-peers.md) replaced a long list with "everyone", counted revoked keys, and overruled a folder whose own list was complete.

**Fix.** The list leaves out revoked keys, and a long one keeps its latest 63. A folder that knew the earliest of those lacks none.

**Test.** `TestOnlyACopyThatIsOlderThanAShortenedListAsksEveryMember` in internal/coverage.
