# lying-hub-hides-missing-member: one lying hub can hide that a member is missing

**Status:** open.

**Found by** the work on [who is out of touch](../who-is-out-of-touch.md), which left this case.

**How it shows.** A member has been gone for a day, by the asker's own book and by an honest hub's. Another hub says that it has just heard from the member, and `tidewatch_contacts` shows only that.

**Cause.** The book keeps one word for each member, and the latest wins.

**Why it is open.** No hub's word can be checked, since the member does not sign a contact. Keeping each hub's word would show the disagreement, at up to 60 times the memory, and has not been tried. `seen_by` names the hub, and its word is dropped when it is revoked.

**Test.** `TestBugOneLyingHubHidesThatAMemberIsMissing` in internal/node/contacts.
