# boasting-hub-slows-phones: a hub that lists writes before they exist makes its phones fetch a seventh of the writes twice

**Status:** open

**Found by** [the rehearsals](../the-way-through-the-hubs.md#old-and-new-in-turn) whose lying hub was of the boasting kind. With one such hub in seven, phones got 1.14 copies where other liars leave 1.01, and pulled five times as much.
The median machine's p99 was 836 ms against 577. One slow machine fell seconds behind, and the run's p99 was 1,407. fa292cb2 has it too. Nothing is lost.

**Cause,** in part. The phone asks the liar for each write that it has listed early. When the honest pusher then brings that write, it is owed already, which counts as a lapse of the pusher's. So the phone keeps changing its pusher, and tries the liar too.

**Tried.** Counting such a push as late only if a standby owes the write took the second copies in the simulator from 18% to 10%. The rest was not traced, so that was not kept.

**Left to try.** Let no hub that has left a pull unanswered be a standby or the pusher, while another will do. Count a push as late only if the hub that was asked has answered its earlier pulls.

**Test.** `TestBugABoastingHubMakesPhonesFetchTwice` in internal/sync/engine/bug_boasting_hub_test.go is expected to fail. It passes with a liar of the late kind.
