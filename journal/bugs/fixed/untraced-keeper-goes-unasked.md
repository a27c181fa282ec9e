# untraced-keeper-goes-unasked: a restored device does not wait for a peer of which nobody within reach has a trace

**Status:** closed, as a limit of any system. [The proof was attacked](../../attacking-the-proofs.md).

**Found by.** Reasoning about the fix of [restored-hub-goes-by-first-caller](restored-hub-goes-by-first-caller.md).

**How it showed.** A phone went away. The hub then enrolled a second phone, gave it a write, and lost its disk. With only the first phone back, the hub answered without the write.

**Cause.** The folder, the lists that are handed back and the log all date from before the second phone.
An independent check showed the same for a peer that is revoked in all of those, and was reinstated later (reinstated-keeper-goes-unasked).

**Why no rule can tell.** Take a second history, in which the hub loses its disk just after the first phone has left. The hub then gets the same bytes, every member is back, and its wait has to end.
Only a rule under which every restore needs its owner's word tells the two apart.

**What is left to try.** Nothing for that history. If the absent peer's grant is within reach, asking every member would find it, at the cost that [keepers at the peers](../../keepers-at-the-peers.md) gives. An owner who knows of the peer can name it with `--peer`, and the device then waits.

**The proof.** A lost write has reached either an absent member or nobody. The device gets the same bytes in both cases, and in the second no wait would end.

**Remedy.** [The session token](../../the-session-token.md) names the write, and the folder then waits for it.

**Test.** `TestARestoredHubWaitsForAClientsWriteThatOnlyAnUntracedPeerHas` in internal/testing/acceptance/catchup.
