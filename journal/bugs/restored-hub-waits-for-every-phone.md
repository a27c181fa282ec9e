# restored-hub-waits-for-every-phone: a restored hub does not answer until every phone that it has met is back, or its owner gives up the promise

**Status:** open. No fix has been tried yet.

**How it showed.** In an independent reading of the manual. Thousands of phones are never all back, so in the field every restore of a hub ends with `--accept-old-disk`, which gives up read-your-writes.

**Cause.** Any past peer may have a write that the hub made after its backup, so the hub waits for each. [To wait for one absent peer is unavoidable](fixed/waiting-peer-prolongs-restore.md), but not that so many are needed.

**What is left to try.** List only the peers that got one of the hub's writes before a listed peer had acknowledged that write.

**Test.** `TestBugARestoredHubWaitsForEveryPhoneThatItHasMet` in internal/testing/acceptance/catchup/bug_restored_hub_test.go is expected to fail.
