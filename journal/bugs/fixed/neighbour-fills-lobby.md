# neighbour-fills-lobby: a stranger at a member's own address could keep it from shaking hands

**Status:** fixed.

**How it showed.** In a test of the lobby alone, a stranger held all 64 places with handshakes that it never finished, and renewed each within its 2 seconds. A member at the same address was turned away 100 times of 100.

**Cause.** Until the handshake was over, nothing but its address told one caller from another, and a full lobby let in no newcomer that it could not tell from its guests.

**Fix.** A newcomer displaces one of the youngest 64 guests at random, so it always gets a place. The lobby has 128 now, and the older half keeps its grace, so a crowd does not evict all of itself. A caller's first packet has a
*knock*, which proves that it has read the database. That is a protocol's name, proposed ahead of Noise, which a stock listener simply declines. Up to 64 guests who have knocked, or have proved a known member's key, are safe from every newcomer.

**Test.** `TestAStrangerAtAMembersAddressCannotKeepItFromTheLobby` in internal/transport/lobby_test.go takes the reproduction's place, and also has the stranger go on calling. Without the random choice it fails with "the member was turned away". The tests beside it cover replayed knocks and crowds.

**Cost.** 90 more bytes in a call's first packet, and twice the places. A device that is still to join cannot knock, and a former member can. So a joiner against any neighbour, and a member against a former one, has only a fair chance: 63 in 64 of
outlasting each of the other's calls during its own handshake. By arithmetic that is three tries in four at 100 calls a second and a round trip of 200 ms, and one in 23 at 1,000. A known member is safe once Noise is done.

**Attempts to break it.** An independent check played the lobby alone 200 times for each pair of callers at one address. A member that knocks always outlasted 200 calls of a stranger's, and a known member those of a former one.
Among equals the arithmetic holds: 138 and 145 outlasted 20 calls, and 5 and 13 outlasted 200. So a flood by an equal, which includes a live member that lies, delays a caller by some tries at those rates. A faster one shuts it out, which is open as [former-member-floods-lobby](../former-member-floods-lobby.md).
