# renewed-key-reads-by-old-grant: a renewed member that is revoked reads the root by its old grant, from a follower that has only the root's half of that

**Status:** open.

**How it showed.** A test was written to show that `renew` closes [shown-grant-outlasts-revocation](shown-grant-outlasts-revocation.md), as had been argued. It failed. A hub raises the rules, renews the north, and revokes a phone there.
A coordinator of the north who meets only outsiders gets that revocation with the root, and still serves the phone the rows that were written after it. 4376b9f1 also served a key whose grant it held, until it heard from the group.

**Cause.** A renewed member has two grants, and each is revoked in the partition in which it was made. The coordinator hears only of the renewal's end. By its log the old grant is live.

**Fix.** None. These were weighed, and not built.

| option | what stands in its way |
| --- | --- |
| A grant that was made in a group lets nobody read while a standing revocation, later in the log, ends a grant in the root with the same key, role and scope | This is the one to try. Whoever may end the one may end the other, so a thief gains no power. But a key would be live by the log and refused everywhere if only the group's revocation were withdrawn, or only the root's made. `Roster.MembershipWithout` also looks at one grant for each scope, so the old grant would hide a later one. It needs a search of its own |
| `renew` also revokes the old grant | Its cut would cancel what members have written and not yet sent |

**Test.** `TestBugACoordinatorWhoMeetsOnlyOutsidersServesARenewedAndRevokedPhone` in internal/testing/acceptance/groups is expected to fail.

**Cost.** None.

**A fix that was taken back.** 37dccc39 let a standing revocation in the root overrule each grant in a group with the same key, role and scope, unless that grant or its reinstatement descends from the revocation.
It passed this bug's test and stories of reinstatement, and that commit's version of this file has its limits. It also showed that the candidate above is unsafe, since the revoked phone can hand over its old grant late,
and that `renew` on a stale coordinator renews the revoked key again.

But seeds 4, 6 and 16 of `TestRandomHistoriesOfMembership` then failed. That search demands that a key with a live grant may read, and an overruled grant is live, and can write, yet reads nothing.
The test was left as it is, and the fix was reverted. Either the overruling must become a verdict, so that such a grant is not live, or the search's rule must change, with an independent check.
