# own-strangers-never-go: three keys with no grant kept a replica from dialling any other key that it did not know

**Status:** fixed.

**How it showed.** A replica that did not hold the database yet found three strangers on its local network, and had not dialled an honest peer there a day later, on a simulated clock.

**Cause.** At most three strangers are dialled at once, and one was dropped only when the replica had enough good links or no free slot.

**Fix.** When the three are there, the replica lacks good links and another candidate is due, one that has had 30 seconds is dropped: a useless one if there is one (`strangerInTheWay` in internal/transport/peering/plan.go).

**Test.** `TestStrangersThatWereDialledMakeRoomForAnotherCandidate` in internal/transport/peering/peering_test.go. It fails without the fix with "the honest peer is not dialled". The first reproduction now passes.

**Cost.** A new replica may drop an honest peer whose grant has not arrived within 30 seconds, and go on with another.

**Attempts to break it.** An independent check ran its test and first reproduction again, and read the choice. Strangers that seem useful go too, oldest first, so none keeps its place. A liar with endless fresh keys can still make the honest peer's turn come late.
