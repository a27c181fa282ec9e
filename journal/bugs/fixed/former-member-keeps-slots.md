# former-member-keeps-slots: a former member at an unknown member's own address could keep it from showing its grant

**Status:** fixed.

**How it showed.** In a test of the policy alone, a caller with passes hung up each of its six links once a second, took the free slot under a fresh key, and displaced itself from it. A member at the same address whom the replica did not know yet called for a minute, and never had a slot.

**Cause.** A `Pass` proves only that the caller has read the genesis, which a revoked device has too. What tells the two apart is a live grant, and that could be shown only from a slot.

**Fix.** Once strangers compete for the slots, a caller with a pass is sent a `Challenge` while it is still in the lobby, and answers with its credentials. They are judged as the sync protocol would judge them, and must be for the key that
called. A caller who is vouched for in this way displaces any other stranger, and none of those displaces it. That is done for a free slot too, since an attacker could leave one as bait.

**Test.** `TestAFormerMemberCannotKeepTheStrangersSlots` in internal/transport/slots_test.go takes the reproduction's place, in which the member and the attacker were one and the same value. It uses real links, and fails with "the member was turned away" if credentials count for nothing.
`TestOnlyAMembersOwnCredentialsVouchForIt` in internal/node/vouch_test.go has real grants.

**Cost.** Two notes, and one more round trip for an unknown member at a busy replica. Credentials of over 48 KiB, as when a thousand keys were granted at once, are not shown this early, and their holder has only its pass.
A former member who floods the lobby instead is dealt with as in [neighbour-fills-lobby](neighbour-fills-lobby.md).

**Attempts to break it.** An independent check ran its tests repeatedly on two cores, and those of the transport with the race detector, and otherwise only read it. Another key's credentials do not vouch, and notices are heeded.
Each call with a pass can have up to 48 KiB of signatures checked, outside the step's lock and outside any allowance. Only the lobby bounds that, and its cost was not measured.
