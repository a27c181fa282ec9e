# former-member-floods-lobby: a former member at an unknown member's own address can keep it from shaking hands

**Status:** open.

**How it showed.** In a test of the lobby alone. A handshake outlasts each hostile call with a chance of 63 in 64: about one in 23 outlasts 200 calls, and practically none outlasts 2,000. A device that is still to join fares the same against any neighbour.

**Cause.** This is what is left of [neighbour-fills-lobby](fixed/neighbour-fills-lobby.md). A knock proves only that the caller has read the genesis, which a revoked device has too, and credentials come only after the handshake.

**What was tried.** That entry's random choice and knock, which turned a certain refusal into a chance. Credentials in the first packet would go to a listener that has proved nothing yet.
A handshake for which the listener keeps no state until the caller's last message would need no lobby, and is another protocol.

A prototype of the lobby alone ranked guests by a proof of work, as Tor's onion services do, with the work given as a number and not computed. The member outlasted 2,000 cheap calls in 10 tries of 10.
It did so in none against a caller who went round 4,097 dearer knocks, since only 4,096 are remembered and so the work is paid once. The work would have to answer a fresh challenge from the listener,
which changes the handshake and was not built. The prototype was not kept.

It was also reasoned that a knock could prove an operation from after the caller's neighbour was revoked. But the listener does not know who that neighbour is, and a member who has been away may hold nothing so late.
That member differs from the former one only by its credentials, so this would narrow the bug and not close it. It was not built.

No other choice of whom to evict can close it, by reasoning alone. Until its handshake ends, the member's call looks like each of the 2,000 that come meanwhile, and the lobby holds 128. So under any rule it finishes about one time in 16 at best, and a faster flood makes that as rare as it likes. A cure must change the handshake.

A second call could carry credentials in its knock, sealed to the key that the listener showed in the first. That was reasoned, and not built. At the flood's rate a guest lasts for about 6 ms,
and a few kilobytes of credentials take longer than that to leave a phone. Each of the flood's calls would also have its credentials judged under the replica's lock.

**Test.** `TestBugAFormerMembersFloodKeepsAnUnknownMemberOut` in internal/transport is expected to fail, with "none of the member's handshakes was left to finish".
