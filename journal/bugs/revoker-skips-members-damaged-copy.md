# revoker-skips-members-damaged-copy: a revoker counts on its damaged copy of a current member's photo

**Status:** open.

**Found by** an independent try at breaking [revoker-trusts-unread-copy](revoker-trusts-unread-copy.md), of which it is the rest, on the real program.

**How it shows.** An author has lost its disk, and is still a member. The hub's copy of its photo has a bad sector. The hub revokes a linked keeper with `--keep-all`, and the last sound copy is lost once that keeper is wiped (P17). If the author was revoked first, the photo survives.

**Cause.** `readOrphans` reads only the leaver's values and former members'. `LastCopiesOf` takes every other copy for sound, and does not ask the leaver about it.

**Tried.** No fix yet.

**Left to try.** Reading the other copies in the time that is left, those that the leaver says it has first.

**Test.** `TestBugARevokerCountsOnItsDamagedCopyOfAMembersPhoto`, in internal/testing/acceptance/values.
