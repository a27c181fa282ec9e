# restored-hub-waits-for-every-phone: a restored hub does not answer until every phone that it has met is back, or its owner gives up the promise

**Status:** open.

**How it showed.** In an independent reading of the manual. Thousands of phones are never all back, so in the field every restore of a hub ends with `--accept-old-disk`, which gives up read-your-writes.

**Cause.** Any past peer may have a write that the hub made after its backup, so the hub waits for each. [To wait for one absent peer is unavoidable](fixed/waiting-peer-prolongs-restore.md), but not that so many are needed.

**Why it is open.** The remedy that was proposed is to list only the peers that got one of the hub's writes before a listed peer had acknowledged that write. It turns a wait into a fork.
Take a phone that the hub had met before its backup, and so is not listed. In one history the hub is later cut off from its listed peers, writes, gives the write to that phone alone, and loses its disk. In the other it only loses its disk.
The backup and every peer within reach have the same bytes in both. Today the hub waits for the phone in both. With the shorter list it would answer in both, and fork its key in the first.

So a hub may leave a phone out only if it never gives that phone a write which no listed peer has. A list is in causal order, so a hub that was cut off from the other hubs would then pass nothing on after its first write, and its phones would not converge.
That price has not been paid. A hub that is replaced by a device with a new key waits for no past peer.

**Test.** `TestBugARestoredHubWaitsForEveryPhoneThatItHasMet` in internal/testing/acceptance/catchup/bug_restored_hub_test.go is expected to fail.
