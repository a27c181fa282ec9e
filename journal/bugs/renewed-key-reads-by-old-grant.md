# renewed-key-reads-by-old-grant: a renewed member that is revoked reads the root by its old grant, from a follower that has only the root's half of that

**Status:** fixed.

**How it showed.** A test was written to show that `renew` closes [shown-grant-outlasts-revocation](shown-grant-outlasts-revocation.md), as had been argued. It failed. A hub raises the rules, renews the north, and revokes a phone there.
A coordinator of the north who meets only outsiders gets that revocation with the root, and still serves the phone the rows that were written after it. 4376b9f1 also served a key whose grant it held, until it heard from the group.

**Cause.** A renewed member has two grants, and each is revoked in the partition in which it was made. The coordinator hears only of the renewal's end. By its log the old grant is live.

**Fix.** A standing revocation under rules 2 of a grant in the root *overrules* each grant in a group with the same key, role and scope, which then lets nobody read.
The exception is a grant that was made or reinstated in knowledge of that revocation: the grant, or a live withdrawal of one of its own revocations, descends from it. See internal/access/overruled.go. No verdict changes, and nothing does under rules 1.

Whoever may revoke the one grant may revoke the other, so a thief who renews and revokes gains no power. The thief's fall, a withdrawal and a new grant each undo that.
`renew` leaves out an overruled grant. Otherwise a coordinator who was level only with a neighbour as stale as itself would renew the revoked key again.

| option | why it lost |
| --- | --- |
| The same, for a revocation that is later in the log than the grant | This was the first candidate. A follower that lacks the old grant takes it from the revoked phone, and it is then the later one. An old withdrawal can be handed over late in the same way |
| The same, with no exception for a withdrawal | Whoever withdrew only the group's revocation would see a live grant, and every device would refuse its holder |
| Going by the key's revoked grants, which are in memory | Those leave out a cancelled grant. So revoking the renewer would let the revoked key back in |
| Ending the overruling once the group's revocation has come | A former member reads up to its revocation in the sender's log. The late one would open all the rows that came in between |
| `renew` also revokes the old grant | Its cut would cancel what members have written and not yet sent |

**What remains.** These follow from the rule, and only the first is tested.

- If only the group's revocation is withdrawn, a follower that hears only the root refuses the member until it gets that withdrawal.
- Where other operations came between the two revocations, the key reads only to the root's. Its own log then calls it a member, and the alert `disowned` tells it otherwise.
- A grant in the group that is concurrent with the root's revocation is live, and lets nobody read until it is made again.
- A key that keeps another group may read the lost one up to the group's revocation, however late that came.
- If a schema lets a role that was granted in a group enrol others, their grants count until the group's revocation comes, as in [shown-grant-outlasts-revocation](shown-grant-outlasts-revocation.md).

**Test.** `TestACoordinatorWhoMeetsOnlyOutsidersKeepsARenewedAndRevokedPhoneOut` and its neighbours in internal/testing/acceptance/groups. internal/access/overruled_test.go has the stories of reinstatement, of thieves and of two groups.
There has been no random search, and nobody but its author has tried to break the fix.

**Cost.** Not measured. A database that began under rules 1 keeps an index entry for each key that a revocation in the root names. Each question of descent walks the log between the two operations once.
