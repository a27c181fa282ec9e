# lying-hub-hides-missing-member: one lying hub can hide that a member is missing

**Status:** open.

**Found by** the work on [who is out of touch](../who-is-out-of-touch.md), which left this case.

**How it shows.** A member has been gone for a day, by the asker's own book and by an honest hub's. Another hub says that it has just heard from the member, and `tidewatch_contacts` shows only that.

**Cause.** The book keeps one word for each member, and the latest wins.

**Why it is open.** No hub's word can be checked, since the member does not sign a contact. A member that has moved to that hub alone gives the asker the same bytes as one that is missing. So no rule over the hubs' words is right for both, whatever is kept of them.
To ask for a second hub's word would show as missing, with no liar, every device that has one hub: a laptop that can be called and has eight fellows, or any device that is given one address.

What is left is to have the member sign the time on each link, every few minutes. That needs a new note and a new form of report, and a signature check for each member at each gathering. A member whose clock is slow, or whose hub has an earlier build, would then seem missing unless unsigned words counted too, and those are the liar's. It has not been built.
`seen_by` names the hub, and its word is dropped when it is revoked.

**Test.** `TestBugOneLyingHubHidesThatAMemberIsMissing` in internal/node/contacts.
