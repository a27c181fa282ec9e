# false-notice-locks-out: a lying superior can keep a live member from reading the root at other groups' devices

**Status:** fixed.

**How it showed.** A coordinator gives notice of a revocation that it never made. Devices of other groups refuse the volunteer until the coordinator is revoked, so one that has only such peers does not converge.
The coordinator could revoke the volunteer anyway, but that would show in the group's log, and this does not. A suspension does not end that. Nothing is lost, and the group's own devices and hubs still serve the volunteer.

**Cause.** A [notice](notices-cross-groups.md) is taken on its issuer's word, and a follower answers only those about revocations that it holds.

**What was tried.** Nothing was built. A follower could deny a notice whose revocation it lacks. But that revocation may be on its way, and a follower that is behind would then let a revoked key read.

**Why no fix is possible.** In one history the coordinator has revoked the volunteer and is then cut off, and in the other it has only said so. Every other device holds the same in both. The outsider has heard of a revocation in the first,
and must refuse; in the second it must sync. This does not rule out an alert that names the issuer, which was not built.

**Fix.** [Membership is in the root](../../membership-in-the-root.md), and notices are gone. Only a revocation, which shows in the log, keeps a member out.

**Test.** `TestOnlyARevocationLocksAMemberOut` in internal/access/outsider_test.go.
