# handover-wipes-members-count: a handover to a device that was a member already wiped its unsent row

**Status:** fixed.

**Found by.** An independent try at breaking the fix of [repeated-handover-wipes-offline-count](repeated-handover-wipes-offline-count.md), on real processes.

**How it showed.** A spare tablet entered a row offline, and then joined with a replacement's ticket. The lost phone's count and note replaced the tablet's, with no conflict.

**Cause.** [The rule](../../handover.md) assumes that a successor has written nothing before its join, and nothing checked that.

**Fix.** Such a ticket is refused to a key that has or has had a role. It stays good for a new folder.

The inviter cannot refuse a key whose grant it has not heard of. Nor does this cover a device that writes between a cut join and its retry. Neither was tried.

**Test.** `TestAMemberCannotSucceedAKeyAndTheTicketStaysGood`, in internal/testing/acceptance/members.

**Cost.** A member needs a new folder to take over. A refusal has a new word, which an older build reports as "cannot answer now".

**An independent try at breaking it.** A join retried after the inviter's kill, and a grant that the inviter lacked; both still lose the count (handover-beats-unsent-write).
