# shown-grant-outlasts-revocation: under rules 1, a follower that lacks a grant and its revocation serves the root to the revoked key

**Status:** fixed.

**How it showed.** [An independent check](../../membership-checked.md) found it once notices had been deleted. A coordinator of the north is out of touch while a hub enrols a phone there, and revokes it.
The coordinator then meets a coordinator of the south, and gets the root's new rows. The phone shows its grant, and is given those rows.

The check took the released build to have closed every such case. It had not: there a follower that held the grant went by its log alone, whatever the notices said. The same story was run on 4376b9f1:

| the coordinator | the phone asks by | 4376b9f1 |
| --- | --- | --- |
| holds the grant | a link | serves it |
| lacks the grant | a link | refuses it at first. It takes the grant from the phone, and had served it within 5 s |
| lacks the grant | an export for its holdings | refuses it |

So what is new is the last row, and by reading a link to a key that shows its grant and cannot or will not send it. A thief with a synced phone gains nothing that it did not have.

**Cause.** Under rules 1 the revocation is in the group, and nothing in the root tells of it. The coordinator holds the same operations whether or not the phone was revoked, and the phone shows the same credentials.
So any rule that goes by those treats the thief and an honest volunteer alike.

**Fix.** A grant that was made in a group counts only once it is in the log. Anyone may send, so its holder brings it. Two volunteers who each lack the other's grant would then wait for each other.
So the one whose grant is dated earlier *introduces* itself: it lets the other read up to that grant, and is served in return. See internal/access/unheld.go.

A link's list is a prefix of the sender's log. In a log, an old grant can come after new rows of the root, as when a member of the south gets its grant for the north late. The first version gave that prefix to a file too,
which 4376b9f1 had refused. A file now has only the grant's ancestors. A link still has the prefix, which is less than a thief got from 4376b9f1 by sending its grant.

**What remains** is the first two rows above, as in 4376b9f1: a follower that holds the grant, or is sent it, and has not heard of the revocation, serves the key. Under rules 1 no rule can tell that key from an honest one. Raising the rules and renewing the group ends it.

| option | why it lost |
| --- | --- |
| A grant that was made in a group opens the root only as far as the follower had it when it last heard that group from someone other than the reader | A group of two, out of a hub's reach, never converges. The coordinator's own tasks name the root's heads as parents, so the volunteer loses those too. And any third member who has not heard, or a second stolen phone, counts as that someone |
| The same, where only a hub or a granter counts | It is safe against a second phone, and stops every group that has one coordinator and no hub in reach |
| The same, but only after some hours without such a source | It bounds the leak and does not end it. It stops the same groups later, which is when they most need the root |
| Such a grant counts only once it is held, with no introduction | It leaks just what 4376b9f1 did. But two volunteers who each lack the other's grant then never serve each other, so neither gets it. A phone that has only its ticket's credentials could sync with no fellow who is behind |
| The same, for exports alone | It closes the last row above. An honest phone's export is then refused too, until a file has gone the other way, and that same file lets the thief in |
| The revoker also writes in the root that a grant has ended | That is a notice. It must be withdrawn with the revocation and fall with its author, or it locks honest members out. It does nothing for revocations that are already made |

A member whose only grant was made under rules 2 has no such gap, and [nor has one that was renewed](renewed-key-reads-by-old-grant.md).

**Test.** `TestUnderRules1AnExportIsRefusedToAKeyWhoseGrantIsOnlyShown` and its neighbours in internal/testing/acceptance/groups, and `TestAGrantFromAGroupOpensNothingNewUntilItHasBeenSent` in internal/testing/sim.
`TestUnderRules1AVolunteerSyncsWithACoordinatorWhoMeetsOnlyOutsiders` is the same story without the revocation. The coordinator cannot tell the two apart, so that phone now carries a file to the coordinator first.

**Cost.** Only for grants that were made in groups. A member whose grant a device lacks needs one more file, or two if each lacks the other's. A phone that has only its ticket's credentials cannot finish its first download
from a fellow who lacks its grant, as it could with 4376b9f1. It could not have written before the grant arrived in any case.
