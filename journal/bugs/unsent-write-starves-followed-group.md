# unsent-write-starves-followed-group: a narrowed device's own groups wait behind a left group's backlog while its write there is unacknowledged

**Status:** open.

**Found by.** The author of the fix for handover-starves-followed-group, by reading. A tester confirmed it on real processes. That fix did not cause it.

**How it showed.** A phone wrote 3 MB in the south while away, and was narrowed to the north. The hub had 6 MB more in the south, and then one small write in the north. Over a link of 50 KB/s each way, that write took 70 s to reach the phone, which fetched 3 MB of the south meanwhile. With the phone's writes in the north it took 1.3 s, and with one small write in the south 2.3 s. Replicas are promised to converge in 30 s (P8). A write that the hub made after the link had opened came within 2 s.

**Cause.** `reviewLingering` in internal/node/groups.go has the device ask for a group while a write of its own there has no acknowledgement, and a peer's list is in the order of its log.

**What was tried.** Nothing was built. Such a group could be listed and not asked for until its handover stalls, as one that is merely lacked is. A stalled handover would still make the followed groups wait, unless a reader pulled those first.

**Test.** `TestBugAnUnsentWriteHasTheBacklogOfItsGroupFetchedFirst` in bug_unsent_write_starves_followed_group_test.go, which is expected to fail. It shows the order of fetching, not the time.
