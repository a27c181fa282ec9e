# strangers-renew-slots: six keys with no grant kept out every member that the replica did not know yet

**Status:** fixed.

**How it showed.** Six keys that each called once a second held the six slots for strangers. A member with a grant from another group was turned away 24 times in 30 s.

**Cause.** A stranger was safe from others for the first 3 seconds of its link, and every call made a new link. Nothing else shared the slots, and keys are free.

**Fix.** A link that replaces another keeps its age. The slots are shared by the network that a call comes from, by a count of the last 1,024 strangers that were let in (`Visits` and `Room.yields` in internal/transport/peering). A caller displaces at once one whose network has had two more turns. A network that has had more turns than there are slots gets no grace in a slot that it found free, so hanging up and calling under a fresh key renews nothing. The lobby for handshakes had the same fault for a caller with 64 addresses, and uses the same count.

A caller that shares the member's own address cannot be told from it. The two then get turns in proportion to how often they call. So does an attacker with over a thousand networks.

**Test.** `TestStrangersCannotKeepTheirSlotsByCallingAgain` in internal/transport/slots_test.go, whose first case is the first reproduction, and now passes. It fails without the fix with "the member was turned away ... times in 30 s". `TestStrangersSlotsAreSharedByNetwork` and `TestLobbyFavoursTheAddressThatHasHadFewTurns` hold the sharing.

**Cost.** When many unknown members call from one address at once, some are displaced before their 3 seconds are up, and call again.

**Attempts to break it.** None yet.
