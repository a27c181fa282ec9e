# hub-trades-short-backlog: a hub that is a few thousand operations behind, or has time to spare, trades that backlog with every phone

**Status:** open. It is what is left of [hub-stays-behind](fixed/hub-stays-behind.md).

**How it showed.** An independent check of that fix ran the bug's first test, which still fails: a hub that lacks 3,072 operations trades 5,650 entries with each phone, where the test allows 307. No stall has been seen to come of that.

**Cause.** A hub defers its phones only from a backlog of 8,192, and only while it has no time to spare. Without those conditions a hiccup would open thousands of lists afresh, and a liar's claim would be enough: see [the rule](../a-hub-that-was-starved.md). A phone also keeps the credit that it has, of 4,096 entries.

**What is left to try.** Give a phone a smaller window, and list nothing to it that it is about to list itself.

**Test.** `TestBugAHubThatFallsBehindTradesItsBacklogWithEveryPhone` in internal/sync/engine/bug_hub_behind_test.go is expected to fail.
