# unknown-member-meets-full-peer: a member who was enrolled offline never got a link to a busy replica

**Status:** fixed.

**How it showed.** In a database without groups, a replica with 18 callers turned a volunteer away before it could show its grant, and told it of no other peer.

**Cause.** Strangers shared the members' slots, and could displace only each other. The same held with discovery off, at 128 callers.

**Fix.** Strangers always have slots of their own (`Room` in internal/transport/peering). `Mesh.reviewSlots` moves a link to a slot of the other kind when its peer becomes a member or ceases to be one, with discovery on or off. A caller that proves to be a member is sent `Peers` before it can be dismissed.

**Test.** `TestAMemberWithANewGrantGetsInThroughABusyPeer` in strangers_test.go is the first reproduction, and now passes. It fails without the fix with "after 35 s the volunteer has 0 peers". `TestAStrangerWhoProvesToBeAMemberNeedsAMembersSlot` holds the limit on members.

**Cost.** A replica can have 6 more links, or 32 with discovery off. With discovery on and no groups it takes 6 strangers at a time, where it took up to 18.

**Attempts to break it.** An independent check ran the first reproduction again, and read `reviewSlots` for a mass revocation and for a key that changes kind as it calls again. Neither gets round a limit. No new attack was run.
