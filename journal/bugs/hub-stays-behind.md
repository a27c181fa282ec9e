# hub-stays-behind: a hub that falls behind with its links up may not catch up

**Status:** open.

**How it showed.** In [the run of 40,000 phones](../sixty-hubs.md#hub-0-stalled), one of the 51 honest hubs that stayed up was late from the start, and fell behind for good at second 20.
It showed nothing for up to 11 s at a time, took 1.4 cores and 870 MB, and had 81,710 of 260,268 writes 40 s after the load. Its phones had other hubs, and no write was lost.

**Cause.** Inferred, since the run has no profile. A hub defers its phones only in the 20 s after it has had no link at all (`engine/deferral.go`).
One that falls behind later goes on trading lists with thousands of phones, which are all ahead of it. That is what [slowed a revived hub](../a-hub-comes-back.md) before.
A step takes in every frame that has come, up to 512 KB a link, and then admits for at most 250 ms. So long steps can feed themselves. Why this hub was late at first is unknown.

**Fix.** Not made. Defer the phones whenever half of the linked hubs are a backlog ahead, for as long as those hubs deliver it. Their claims alone must not count, or liars could keep the phones deferred.
Also bound the frames that one step takes from phones, and take the hubs' first. Neither has been tried, and only a run with thousands of real links would show that they end the stall.

**Test.** `TestBugAHubThatFallsBehindTradesItsBacklogWithEveryPhone` in internal/sync/engine/bug_hub_behind_test.go is expected to fail.
A hub that lacks 3,072 operations trades 5,650 entries with each phone, where one that has just come back is held to 307. So it shows the missing deferral, and not the stall: the simulator does not charge for that work.

**A phone stalled in the same run,** for [a cause that is unknown](../sixty-hubs.md#a-phone-stalled-too) and probably another. It was idle and had three links, but showed no other device's write for 110 s. **That has no test,** since the simulator did not reproduce it.
