# first-pull-waits: a large rejoin over a lossy link often shows its first operation after more than five round trips

**Status:** open, though its main cause is fixed. A meeting that loses one of its first packets can still take over five round trips, since a timeout of TCP's is two.

**Found by.** The outside check of the promises, with the lab's `rejoin`.

**How it showed.** The bar is 5 round trips of 100 ms, from the link to the first new operation that shows (P11). The committed result is 5.1, and a busy machine gave 5.6.
Eight runs of `tidewatch-lab bench rejoin --history 200000` on a busy machine, with the seeds 1 to 5 and a build that traced its messages, gave 4.4, 4.8, 5.0, 5.3, 5.6, 8.7, 8.9 and 9.7. The number does not grow with the depth of the DAG.

**Cause.** Every trace had three exchanges: `Locate`, `Open` and `Pull`. Saving and showing took 5 to 35 ms. The rest was the connection's.
The list starts up to 516 entries before the first that is lacking, and its first step sends fewer than 400. The rest of the first window, which is 22 KB, follows 20 ms later. A cold connection takes about 85 ms for that,
and the first pull and its answer queue behind it, one in each direction. At 2% loss, about half of all meetings lose one of those packets too. Two of the runs of over eight round trips stalled for 200 to 450 ms at a time, as a timeout of TCP's does.
The simulator, which saves nothing, takes 3.8 round trips without loss. With loss its median was 3.8, and 2 meetings of 15 took over 5.

**Fix.** A list that starts at a guess begins with a *foretaste*: its lead-in, and 768 entries after the guess. The other entries wait until the first pull has been answered, or the reader has given credit without a pull.
The reader also gets the upload slot in the step in which its `Open` comes, so the foretaste goes with the `Start`.

**What it gained.** `rejoin --history 100000 --missing 50000` on a busy machine: 16 meetings without the fix had a median of 4.8 round trips, and 4 took over 5. Forty with it had a median of 4.5, and 12 took over 5.
The quickest went from 3.7 to 3.4. So the fix shortens a meeting that loses nothing, and is not shown to make the slow ones rarer. [rejoin.md](../rejoin.md) has the full size.

**What it cost.** If the guess is over 768 entries early, the reader's credit must ask for more, which is a round trip. That can happen once the two have been apart for over about 300,000 operations.

**Test.** `TestARejoinsFirstOperationFitsInTCPsFirstWindow` in internal/sync/engine/foretaste_test.go, which is the test that was expected to fail.

**What is still open.** `TestBugAMeetingThatLosesAPacketTakesOverFiveRoundTrips` in internal/sync/engine/bug_late_test.go is expected to fail. It has up to 60 meetings on a simulated path with 2% loss. Seven of the 60 miss the bar: three take 5.5 round trips, one 6, two 7.2 and one 7.5.
Sending the first operations with the foretaste, unasked, would save one exchange. It was not built, since it would leave three of those seven. A cure must save two and a half round trips, or recover a lost packet sooner than TCP does.
