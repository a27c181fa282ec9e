# second-replace-feeds-first-successor: a key that was replaced, let back in and revoked again gave its new rows to its first successor

**Status:** fixed.

**Found by.** An independent try at breaking the fix of [revived-row-stays-with-lost-key](revived-row-stays-with-lost-key.md), which caused it. No release had it.

**How it showed.** A replaced phone was found, granted again and given new assignments. Its second replacement handed those to the first successor, and the newest phone got none.

**Cause.** A used ticket named the key's successor for ever.

**Fix.** The handover is [no longer repeated](repeated-handover-wipes-offline-count.md). And a key has a successor only while it has been out, without a break, since that one joined. Otherwise it can be replaced afresh.

**Test.** `TestAKeyThatHasBeenAMemberAgainHasNoSuccessorUntilItIsReplacedAgain`, in internal/testing/acceptance/members.

**Cost.** None.
