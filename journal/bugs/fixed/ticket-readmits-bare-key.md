# ticket-readmits-bare-key: another group's ticket lets a revoked key back in, from a folder that holds none of its grants

**Status:** fixed. It is what the fix of [ticket-readmits-unaware-key](ticket-readmits-unaware-key.md) leaves.

**Found by.** The author of that fix, with a test.

**How it showed.** A volunteer of the south was revoked. Her key alone was put in a new folder, which spent a ticket of the north's coordinator. Whoever else has that key is then a member too.

**Cause.** Notices name grants, and neither the inviter nor this folder knows which grants were the key's.

**Fix.** A folder notes in `new-key` that it has made its key, until it learns of a grant to it. A key without that note, of whose grants the log holds none, is *bare*, and its request to enrol says so. Like a claim, that needs no proof.
The inviter refuses a bare key that is no member by its log, if a notice tells of a revocation in a group that it does not follow. The ticket stays good for a new folder, or for this one once it has synced.
A folder that never heard of its key's grant still takes the key for new: that is [ticket-readmits-unused-key](ticket-readmits-unused-key.md).

**Test.** `TestATicketDoesNotReadmitARevokedKeyThatHasLostItsLog` in invite_test.go fails without the fix, since the join succeeds. It also has a new key spend the ticket.

**Cost.** The request to enrol has a new case, and the reply a new refusal. Such an inviter also refuses a bare key that was never revoked: one that was made elsewhere and copied in without `new-key`, or one whose join by another ticket was cut before anything had arrived. An inviter that follows every group refuses none.

**Attempts to break it.** An independent check tried the revoked key alone, and again after it had imported the inviter's export. Both were refused, and the ticket stayed good. A key from `id`, one that had imported first, and one that was copied with `new-key` all joined. One that was copied without it was refused by a coordinator and let in by the founder.
