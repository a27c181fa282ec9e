# renewed-key-reads-by-old-grant: a renewed member that is revoked reads the root by its old grant, from a follower that has only the root's half of that

**Status:** fixed.

**How it showed.** A test was written to show that `renew` closes [shown-grant-outlasts-revocation](shown-grant-outlasts-revocation.md), as had been argued. It failed. A hub raises the rules, renews the north, and revokes a phone there.
A coordinator of the north who meets only outsiders gets that revocation with the root, and still serves the phone the rows that were written after it. 4376b9f1 also served a key whose grant it held, until it heard from the group.

**Cause.** A renewed member has two grants, and each is revoked in the partition in which it was made. The coordinator hears only of the renewal's end. By its log the old grant is live.

**Fix.** A standing revocation under rules 2 of a grant in the root *overrules* every grant that was made in a group with the same key, role and scope. The grants that rest on an overruled grant are overruled too,
until a revocation in the group says which are kept. An overruled grant lets nobody read. It is not renewed or topped up, and its key cannot use a ticket, or a stale coordinator would give the key a fresh grant.
See internal/access/overruled.go. No verdict changes, and nothing does under rules 1.

Whoever may revoke the one grant may revoke the other, so a thief who renews and revokes gains no power. The thief's fall, a withdrawal in the root and a new grant each undo the overruling.

| option | why it lost |
| --- | --- |
| The same, for a revocation that is later in the log than the grant | A follower that lacks the old grant takes it from the revoked phone, and the grant is then the later one |
| The same, unless the grant or its reinstatement descends from the revocation | Built as 37dccc39, and reverted because the search's rule had not been changed with it. Each question of descent walks the log under the step's lock, and a reinstated key was let in by some devices and not by others. It also left open tickets, top-ups, puppets, a moved cut, and the lost group of a key that keeps another |
| Making the overruling a verdict | A revocation in the root cannot descend from the old grant, and would cancel work under grants that its revoker has never seen |
| The root's revocation lists the old grants that it ends | A revoker who has the renewal and lacks the old grant would list nothing |
| Going by the key's revoked grants, which are in memory | Those leave out a cancelled grant, so revoking the renewer would let the revoked key back in |
| Ending the overruling once the group's revocation has come | A former member reads up to its revocation in the sender's log. The late one would open all the rows that came in between |
| `renew` also revokes the old grant | Its cut would cancel what members have written and not yet sent |

**What follows from the rule.** A key can have a live grant, and so write, and yet read nothing. The alert `disowned` tells its owner.

- That is so if only the group's revocation is withdrawn. The withdrawal warns of it, and names the root's.
- It is so if a granter who has not been renewed grants the revoked key its role again, since that grant is made in the group.

**Test.** `TestACoordinatorWhoMeetsOnlyOutsidersKeepsARenewedAndRevokedPhoneOut` and its neighbours in internal/testing/acceptance/groups, and internal/access/overruled_test.go.

The ledger's random searches demanded that a key may read exactly if it has a live grant, which is this bug. They now demand that the key is a member exactly if it has a live grant,
and may read exactly if it has a live grant that the slow model does not find overruled. `TestRandomHistoriesOfMembership` meets an overruled member in 117 comparisons, with its seeds unchanged.

**Cost.** Not measured. A database that began under rules 1 keeps an index entry for each key that a revocation in the root names.
