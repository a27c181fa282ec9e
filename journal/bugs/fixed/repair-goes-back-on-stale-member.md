# repair-goes-back-on-stale-member: a damaged replica answered without what it had shown, once a member lacked that too

**Status:** fixed.

**Found by.** An independent reading of the documents' history.

**How it showed.** A log was cut at a write that only an absent peer or a backup had. The replica caught up with another member, and answered without the write.

**Cause.** A whole follower "outweighed" the folder's own record of what it had.

**Fix.** That step is gone. A hub, which answers without some groups, now also waits for its own writes in those.

**Test.** `TestACutLogWaitsForItsOwnerAndThenGoesOnWhenTheRestIsBack` in internal/node. The judges of both searches have lost that excuse, and the outside check now judges the reads of a damaged log.

**Cost.** Damage to a write that had reached nobody stops the device until a backup is imported or the owner accepts the loss. So does damage to a cancelled operation that no peer holds, if the log rested on it.

**An independent try at breaking it.** A hub's log damaged at its own write (index and tables removed too) or at a member's, with a stale member linked and a kill during the repair; it refused reads until its owner accepted, and had all 60 rows once the member imported a backup.
