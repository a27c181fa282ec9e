# boasting-hub-slows-phones: a hub that boasts of a backlog makes its phones fetch a seventh of the writes twice

**Status:** open

**Found by** [the rehearsals](../the-way-through-the-hubs.md#old-and-new-in-turn) whose lying hub was of the boasting kind. With one such hub in seven, phones got 1.14 copies where other liars leave 1.01, and pulled five times as much.
The median machine's p99 was 836 ms against 577. One slow machine fell seconds behind, and the run's p99 was 1,407. fa292cb2 has it too. Nothing is lost.

**Cause.** In the simulator it is the links on which the liar claims a vast backlog. Such a list is not live, so the hub is not asked to stand by, and what it lists first is pulled with no grace (`awaitsPushes`).
When the honest pusher then brings that write, it is owed already, which counts as a lapse of the pusher's. So the phone also keeps changing its pusher. Listing writes before they exist did little there, with twelve authors, and may do more with hundreds.

**Tried.** Counting such a push as late only if a standby owes the write took the second copies from 18% to 10%, and the pulls from 14% to 11%. That was not kept, since it is half of a fix.

**Left to try.** With that, give the standbys' grace to any hub's list while the phone has a pusher and few of the entries that have really come are missing. A true backlog must not be slowed.

**Test.** `TestBugABoastingHubMakesPhonesFetchTwice` in internal/sync/engine/bug_boasting_hub_test.go is expected to fail. It passes with a liar of the late kind.
