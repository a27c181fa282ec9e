# hand-over-readmits-thief: `appoint` let a revoked key back in

**Status:** fixed.

**Found by** an independent check of procedures.

**How it showed.** The stolen key got the deciders' role, and read the group again.

**Cause.** The handover granted the role to any key that lacked it.

**Fix.** `Appoint` refuses a key that has had a grant, and has no live one in the group. It looks again just before it grants. See [the rule](../../answers-stand.md).

**Test.** `TestAppointLetsNoRevokedKeyBackIn`.

**Cost.** A fenced decider with no other role needs a `grant` before it is appointed again.
