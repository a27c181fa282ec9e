# shown-grant-outlasts-revocation: under rules 1, a follower that lacks a grant and its revocation serves the root to the revoked key

**Status:** open.

**How it showed.** [An independent check](../membership-checked.md) found it once notices had been deleted. A coordinator of the north is out of touch while a hub enrols a phone there, and revokes it.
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

**Fix.** None. These were weighed, and not built.

| option | why it lost |
| --- | --- |
| A grant that was made in a group opens the root only as far as the follower had it when it last heard that group from someone other than the reader | A group of two, out of a hub's reach, never converges. The coordinator's own tasks name the root's heads as parents, so the volunteer loses those too. And any third member who has not heard, or a second stolen phone, counts as that someone |
| The same, where only a hub or a granter counts | It is safe against a second phone, and stops every group that has one coordinator and no hub in reach |
| The same, but only after some hours without such a source | It bounds the leak and does not end it. It stops the same groups later, which is when they most need the root |
| Such a grant counts only once it is held | It leaks just what 4376b9f1 did. But two volunteers who each lack the other's grant then never serve each other, so neither gets it. A phone that has only its ticket's credentials could sync with no fellow who is behind |
| The same, for exports alone | It closes the last row above. An honest phone's export is then refused too, until a file has gone the other way, and that same file lets the thief in |
| The revoker also writes in the root that a grant has ended | That is a notice. It must be withdrawn with the revocation and fall with its author, or it locks honest members out. It does nothing for revocations that are already made |

A member whose only grant was made under rules 2 has no such gap. One that was renewed [still has](renewed-key-reads-by-old-grant.md).

**Test.** `TestBugUnderRules1ACoordinatorWhoMeetsOnlyOutsidersServesARevokedPhone` in internal/testing/acceptance/groups is expected to fail.
`TestUnderRules1AVolunteerSyncsWithACoordinatorWhoMeetsOnlyOutsiders` is the same story without the revocation, and a fix must keep that passing.

**Cost.** None.
