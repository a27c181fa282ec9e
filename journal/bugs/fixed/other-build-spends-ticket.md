# other-build-spends-ticket: a build that could never link spent a ticket

**Status:** fixed.

**Found by.** An independent check of the operator's tools, on real processes.

**How it showed.** A join between 7a117e8 and a later build used the ticket up and left a live grant, and then failed. The next try was told that the ticket was used, as if by a thief.

**Cause.** The peer protocol's version had been raised, and the ticket's prefix had not.

**Fix.** Tickets begin with `tw4`, so each build refuses the other's before it dials.

**Test.** `TestTicketOfAnOlderBuildIsRefusedAsSuch`, in internal/node/invite.

**Cost.** Tickets that were issued before an upgrade are refused.

**Attempts to break it.** An independent check tried joins both ways with 5121491. Each was refused, the old inviter made no grant, and the new one's ticket still worked afterwards. That build's folder and export were refused too.
