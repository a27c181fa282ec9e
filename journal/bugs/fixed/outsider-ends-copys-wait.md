# outsider-ends-copys-wait: a member of another group ended the wait of a folder that was known to be a copy

**Status:** fixed.

**How it showed.** A lead's laptop was restored, and reached only a volunteer of the south. After 5 s it answered without its own write in the north, where its next write would
have forked its key. And a copy in the north, which did wait, told other copies that it had caught up, as soon as such an outsider had vouched for the root.

**Cause.** The fix of [old-disk-answers-when-cut-off](old-disk-answers-when-cut-off.md) asked nothing about groups of a replica that follows all. What a copy states of itself
depended on the root alone.

**Fix.** One test decides both whether a copy waits and whether it vouches. A replica that follows all groups needs each vouched for, or else to have caught up with every peer
that it knows of. A member who comes late to a copy is given time to deliver, and the last minute begins only when the copy has been vouched for.

**Test.** `TestACopyThatFollowsEveryGroupIsNotSatisfiedByAMemberOfOne` in catchup_test.go, and `TestACopyVouchesForNothingWhileOneOfItsGroupsIsInDoubt` in
internal/node/waits_test.go. They fail without the fix with "the copy answers, though nobody has vouched for the north" and "after 15 s it answers, or says that it has caught up".

**Cost.** Availability: a sole hub that is a copy or has had its log cut, and misses both a group's members and a peer that it remembers, needs `--accept-old-disk`.

**Attempts to break it.** An independent check broke it with a peer that links and then stalls, in a test of the gate: see [stalled-peer-ends-copys-wait](stalled-peer-ends-copys-wait.md).
