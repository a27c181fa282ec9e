# granter-poses-as-member: whoever may grant a `REPLACEABLE` role can act as any member in its scope

**Status:** open.

**Found by.** An independent reading of the promises.

**How it showed.** A stolen coordinator enrols a puppet in a volunteer's place. The puppet writes the rows that only that volunteer may write. The history names the puppet's key, and the thief's revocation cancels all of it.

**Cause.** A grant's identity rests on the granter's word alone: see [heirs](../heirs.md).

**What was tried.** Only reasoned.

- *Allow only the identity of a key that the granter has revoked.* That needs a new rules number, and ends second devices, whose first device stays a member. The thief would revoke the volunteer first, keeping all her work, which is just what an honest `replace` signs. So the posing would only be noisier.
- *Have the first device sign for its successor.* A lost phone cannot. It would take a recovery key for each person, which is a new feature.

A schema that must rule this out leaves out `REPLACEABLE`, so that only the founders hand on an identity.

**Test.** `TestBugAGranterOfAReplaceableRoleCanPoseAsAnyMemberInItsScope` in internal/testing/acceptance/members is expected to fail.
