# revoke-hides-grant-in-other-group: `revoke` said nothing of a stolen key's role in another group

**Status:** fixed.

**How it showed.** A phone was in two groups. One coordinator revoked it, and `devices` then listed no live grant. The thief went on writing in the other group.

**Cause.** A revocation ends only what its author outranks, and the tables leave out the members of other groups.

**Fix.** The plan warns of each role that the key keeps, from the ledger, which has them all. So do its dry run and `replace`. The other group's coordinator still gets no alert: a volunteer who only leaves one group makes the same revocation.

**Test.** `TestARevocationNamesTheRolesThatItLeavesInOtherGroups`, in internal/testing/acceptance/members.
