# phone-never-asks-again: a phone that was paused in a burst of writes stopped fetching for good

**Status:** fixed.

**How it showed.** An independent check of the limits paused 40 phones for 4 s during 3,000 writes, and cut the power of the hub that stood by. Up to 17 phones never showed those writes, though each had an idle link to an honest hub.
A phone in [the run of 40,000](../../sixty-hubs.md#a-phone-stalled-too) had the same signs. That it had the same cause is likely, and not proved.

**Cause.** A list's skipped entries must be ascending, since only the front is reviewed. A push that had no room was inserted beyond the entries that had been considered, and earlier entries were then appended behind it.
So the head was never asked for again once the link that owed it had failed. Such far entries also counted against the few that a hub may leave to others.

**Fix.** One function adds to the skipped entries, and keeps their order. The bound counts only the entries that have been considered.
For the whole kind, the reader keeps the longest time for which any list's head was owed by nobody. It is the metric `sync_longest_unasked_milliseconds`, and both simulators fail any honest replica that passes 10 s, in every test.
A second guard that asks for such a head anyway was not added: no simulation needs it, and it would hide the next mistake from them.

**Test.** `TestPausedPhonesConvergeThroughOneHonestHub` in internal/sync/engine/stalls_test.go is a seeded search of pauses, large writes, and hubs that withhold, answer nothing or stop. At least 6 of its 24 seeds fail without the fix.

**Cost.** None that shows in [the surge's calm](../../the-surge-and-the-later-feeder.md).
