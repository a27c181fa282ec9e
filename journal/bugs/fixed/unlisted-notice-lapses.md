# unlisted-notice-lapses: a revocation that lists nothing lets other groups' devices misjudge those whom its key had revoked or enrolled

**Status:** fixed.

**Found by.** An independent check that checked changed tests, and saw that the first one's reproduction no longer had a retirement with no list.

**How it showed.** A coordinator revokes a volunteer, and is retired by a revocation that marks that one, but lists no notice. A device of another group lets the volunteer read the root again, until a follower's notice reaches it.
It likewise refuses those whom the coordinator had enrolled. An honest revoker signs such a revocation only if its allowance in the root cannot pay for the list, or the list is full, and it warns.

**Cause.** Nobody has vouched for the notice, and the outsider holds nothing of the group.

**What was tried.** It was built that a notice is believed if its revocation is marked, and the test then passes. But a thief can name any operation that the cut will keep as its "revocation", and would so lock out its juniors for good:
`TestARevocationKeepsNoFalseNotice` has that story and fails, as do two more tests, so it was not kept. The outsider holds the same in both stories, so no rule of its own can tell them apart. To refuse a revocation that cannot pay for its list would let a thief put that off with notices.

**Fix.** [Membership is in the root](../../membership-in-the-root.md), and notices are gone. A cut in the root keeps a revocation as it does any operation. Under rules 1 an outsider accepts no grant that was made in another group.

**Test.** `TestARevokedKeyStaysOutWhenItsRevokerRetires` in internal/access/outsider_test.go.

**An independent try at breaking it.** An outsider learnt of the coordinator's retirement by file, and was restarted alone; it served the coordinator's recruit, and not the revoked volunteer.
