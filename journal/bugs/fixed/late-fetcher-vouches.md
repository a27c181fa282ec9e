# late-fetcher-vouches: a replica that had given up on its peers vouched while it was fetching their backlog

**Status:** fixed.

**How it showed.** In a test of the gate, a replica gave up on its hub after 5 s. The hub came a minute later with 30,000 operations. All through those the replica stated that it
had caught up, though it was not synced itself.

**Cause.** The fix of [restored-peer-vouches](restored-peer-vouches.md) took a replica that answers for one that has finished.

**Fix.** Until it is first synced, it states that it is catching up whenever a member is delivering. It goes on answering. What remains is
[given-up-peer-vouches](given-up-peer-vouches.md).

**Test.** `TestAReplicaThatGaveUpVouchesForNothingWhileItFetchesABacklog` in internal/node/waits_test.go. It fails without the fix with "with 1000 of 30000 operations it states
0 rounds".

**Cost.** A device that starts beside such a replica waits for it, as for any that is catching up.

**Attempts to break it.** An independent check only read it. Between a late hub's linking and its first batch the replica still vouches, which is part of given-up-peer-vouches. Nothing else was found.
