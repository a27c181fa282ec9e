# revoker-trusts-unread-copy: a revoker counted on its own damaged copy

**Status:** fixed.

**Found by** an independent try at breaking [retired-keeper-takes-last-copies](retired-keeper-takes-last-copies.md).

**How it showed.** The last sound copy of a photo left with its author (P17).

**Cause.** Peers read their copies before they answer, and the revoker did not.

**Fix.** It reads its copies of the leaver's values, and then of former members'. What it has not read after 8 s it takes for sound, so run `verify` first on a large hub.

**Test.** `TestARevokerDoesNotCountOnItsDamagedCopy`, in internal/testing/acceptance/values.

**Cost.** Up to 8 s for a leaver, and 1 s for a thief's dry run.

**An independent try at breaking it.** A linked keeper and damage to a former member's photo, which survived, and to a current member's, which was lost (revoker-skips-members-damaged-copy).
