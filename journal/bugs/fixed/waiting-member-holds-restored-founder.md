# waiting-member-holds-restored-founder: a member's word that it missed a peer stopped a restored founder

**Status:** fixed.

**Found by.** An independent try at breaking [the one rule](../../one-rule-for-old-disks.md), on real processes.

**How it showed.** All were linked and level, and the founder could not even revoke that member.

**Cause.** A keeper that said that it waits did not count as asked.

**Fix.** At first only a superior was believed in that. Since [copy-goes-by-waiting-relay](copy-goes-by-waiting-relay.md), any keeper is, but only while some member has not been heard. A keeper can still hold a restore by staying away, until the owner's word.

**Test.** `TestAMembersWordThatItWaitsDoesNotHoldARestoredFounder` in internal/node.

**Cost of the first form.** If a device and an ordinary keeper were both restored, the device did not wait for that keeper's own peers beyond the roll call's delay.

**An independent try at breaking it.** A phone and its ordinary hub both restored; it waits unless a stale member links, which showed copy-goes-by-waiting-relay.
