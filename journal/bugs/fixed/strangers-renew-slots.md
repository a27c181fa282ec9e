# strangers-renew-slots: six keys with no grant kept out every member that the replica did not know yet

**Status:** fixed.

**How it showed.** Six keys that each called once a second held the six slots for strangers. A member with a grant from another group was turned away 24 times in 30 s.

**Cause.** A stranger was safe from others for the first 3 seconds of its link, and every call made a new link. Nothing else shared the slots, and keys are free.

**Fix.** A link that replaces another keeps its age. The slots are shared by the network that a call comes from, by a count of the last 1,024 strangers that were let in (`Visits` and `Room.yields` in internal/transport/peering). A caller displaces at once one whose network has had two more turns. A network that has had more turns than there are slots gets no grace in a slot that it found free, so hanging up and calling under a fresh key renews nothing. The lobby for handshakes had the same fault for a caller with 64 addresses, and uses the same count.

That was not enough against a stranger at the member's own address, as on a shared Wi-Fi network: at 380 calls a second under fresh keys, it kept a member out of a real `serve` for over 30 s. So a dialler now begins with a `Pass`, which proves that it has read the genesis, and displaces at once any stranger that has none (internal/transport/pass.go).

Two kinds of attacker at the member's own address, or with over a thousand networks, still get turns in proportion to how often they call: a former member, who can make passes, and one who fills the lobby with handshakes that it never finishes.

**Test.** `TestStrangersCannotKeepTheirSlotsByCallingAgain` in internal/transport/slots_test.go, whose first case is the first reproduction, and now passes. It fails without the fix with "the member was turned away ... times in 30 s". `TestStrangersSlotsAreSharedByNetwork` and `TestLobbyFavoursTheAddressThatHasHadFewTurns` hold the sharing, and `TestAPassPutsACallerFirstAmongStrangers` the pass. Against a real `serve`, before the pass was added, 211,000 calls in five minutes from eight addresses, under fresh keys, added 18 MB, and five members that it had never heard of each synced within 0.3 s. With the pass, the member at the attacker's address synced in 0.2 s; the same attacker then made only 60 calls a second, since its silent calls wait for an answer.

**Cost.** The link protocol has one more note. When many unknown members call from one address at once, some are displaced before their 3 seconds are up, and call again.

**Attempts to break it.** An independent check ran the first reproduction again, and saw `TestStrangersSlotsAreSharedByNetwork` fail without the sharing. The two attackers that the fix admits to were played against the lobby and the policy, and both keep a member out: [neighbour-fills-lobby](neighbour-fills-lobby.md) and [former-member-keeps-slots](former-member-keeps-slots.md), which have since been fixed. By reading, a pass cannot be replayed under another key or at another replica.
