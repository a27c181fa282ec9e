# neighbour-fills-lobby: a stranger at a member's own address can keep it from shaking hands

**Status:** open.

**How it showed.** In a test of the lobby alone, a stranger holds all 64 places with handshakes that it never finishes, and renews each within its 2 seconds. A member at the same address, known or not, is turned away 100 times of 100. On a network it gets in only between a hang-up and the next call. Links that are open, the replica's own calls and callers from other networks are not affected. By reading, an attacker with over 1,024 networks needs no shared address.

**Cause.** Until the handshake is over, nothing but its address tells one caller from another.

**What was tried.** Sharing the places by network cured it for other addresses: see [strangers-renew-slots](strangers-renew-slots.md). Two more rules were thought through, and not built. With no grace, an honest crowd behind one address keeps evicting itself. With no grace for a caller that is silent, the stranger replays a first message. A cure needs a proof of membership in the first packet, which libp2p's handshake has no place for.

**Test.** `TestBugAStrangerAtAMembersAddressFillsTheLobby` in internal/transport, which is expected to fail.
