# old-inviter-seems-away: a join through an inviter of an older build said that no peer had answered

**Status:** fixed.

**Found by.** An independent check of upgrades, as a lead. It was confirmed on real processes.

**How it showed.** The enrolment worked, and the link for syncing was then closed for its version. After a minute `join` said that no peer had answered, and to see that one is serving and join again.

**Cause.** The enrolment has no version, and only the log of `serve` tells why a link was closed.

**Fix.** The inviter's reply has its version of the sync protocol. If that differs, the join fails at once and says which device to upgrade. The same folder can then repeat it.

**Test.** `TestAnEnrolmentByAnotherBuildSaysWhichToUpgrade` in internal/node/invite fails without the fix with "gives the error <nil>".

**Cost.** Protocol: a field in the reply.

**Attempts to break it.** An independent check joined in both directions, and found [other-build-spends-ticket](other-build-spends-ticket.md).
