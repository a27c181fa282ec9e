# narrowed-inviter-skips-handover: an inviter that leaves out a group lets a replacement join without its rows

**Status:** fixed.

**Found by.** An independent check of the operator's tools.

**How it showed.** The join succeeded, and the assignments stayed with the revoked key.

**Cause.** A group that is not followed reads as empty, so the handover changed nothing.

**Fix.** The join is refused, with its cause, until the inviter follows the ticket's groups. The ticket stays good.

**Cost.** One more refusal on the wire.

**Test.** `TestAnInviterHandsOverOnlyWhileItFollowsTheGroup` in internal/testing/acceptance/members.

**An independent try at breaking it.** The inviter was narrowed after the ticket, with another member's edit still to come; the join was refused, and the same ticket later gave the row with that edit.
