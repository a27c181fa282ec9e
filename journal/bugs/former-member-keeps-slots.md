# former-member-keeps-slots: a former member at an unknown member's own address can keep it from showing its grant

**Status:** open.

**How it showed.** In a test of the policy alone, a caller with passes hangs up each of its six links once a second, takes the free slot under a fresh key, and displaces itself from it. A member at the same address whom the replica does not know yet calls for a minute, and never has a slot. On a network it gets in only between two of those calls. Members that the replica knows are not affected.

**Cause.** A `Pass` proves only that the caller has read the genesis, which a revoked device has too, and can be made for any key. A slot that was taken from another stranger has 3 seconds of grace, also if that stranger was the same attacker.

**What was tried.** The count of visits and the pass cured it for other addresses, and for keys that never had a grant: see [strangers-renew-slots](strangers-renew-slots.md). Taking that grace away was thought through, and not built: the attacker would then displace the member before it had shown its grant. A cure needs the caller's credentials to be judged before it is given a slot.

**Test.** `TestBugAFormerMemberKeepsTheStrangersSlots` in internal/transport/peering, which is expected to fail.
