# witness-notice-still-lapses: a revoked volunteer reads the root again if its witness is retired by one who lacks the revocation

**Status:** fixed.

**Found by.** An independent check that attacked the first of those, on real processes.

**How it showed.** A device of another group has heard of a volunteer's revocation only from a coordinator, and refuses the volunteer. The founder retires the coordinator before that revocation has reached the founder.
The device then lets the volunteer read the root, against P130, and nobody is warned. A later link with the founder mends that.

**Cause.** A notice outlasts its issuer only if the revoker lists it, and a revoker lists only what its own log bears out. A suspension lists nothing, so a notice also lapses if its issuer's granter is suspended.

**What was tried.** It was built that a notice which says that a revocation stands outlasts its issuer, listed or not. This bug's test then passes, and so does that of [unlisted-notice-lapses](unlisted-notice-lapses.md).
But a revoked thief then locks out its juniors for good, and can have a puppet let in: `TestARevokedThiefsNoticesFall`, `TestARevocationKeepsNoFalseNotice`, `TestARevocationKeepsNoNoticeWithAFalseList` and two more fail. It was not kept.
To let notices outlast only a granter's suspension was reasoned and not built. A suspended thief's puppets could then lock others out until the thief was revoked.

**Why no fix is possible** for a retirement. In a second history there is no such revocation, and the coordinator is a thief who has made the notice up. The founder and the outsider hold the same in both, but for a hash that neither can open.
P130 asks the outsider to refuse in the first, and P108 and P129 ask it to let the volunteer in in the second, as `TestARevokedThiefsNoticesFall` holds.
To keep every notice until a follower denies it does not help: the founder is a follower, and would have to deny it in both histories or in neither.

**Fix.** [Membership is in the root](../../membership-in-the-root.md), and notices are gone. It does not matter who brought a revocation. Under rules 1 an outsider accepts no grant that was made in another group.

**Test.** `TestARevokedKeyStaysOutWhenWhoeverBroughtTheNewsIsRetired` in internal/access/outsider_test.go.
