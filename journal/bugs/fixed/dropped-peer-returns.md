# dropped-peer-returns: a dropped peer was dialled again after a pause

**Status:** fixed.

**How it showed.** A peer that had been added by its host's name, and dropped, was back after `Pause` and `Resume`. With discovery on, so was any other.

**Cause.** `DropPeer` compared the text that was given with the link's numeric address, and left the addresses that discovery keeps for the next run.

**Fix.** The node keeps which key answered at each given address, also across a pause, and removes every address that leads to the dropped key, discovery's too (`forgetAddresses` in internal/node/network.go).

**Test.** `TestADroppedPeerIsNotDialledAfterAPause` in dialling_test.go is the first reproduction, with three more cases, and now passes. All four fail without the fix with "the peer that was dropped has been dialled again".

**Cost.** None known.

**Attempts to break it.** An independent check ran the first reproduction again and read the fix, and found no hole. No new attack was run.
