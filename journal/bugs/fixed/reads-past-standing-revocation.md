# reads-past-standing-revocation: a former member could read beyond a revocation that had never been lifted

**Status:** fixed.

**How it showed.** A lead and then the founder revoked a coordinator. The lead's revocation was withdrawn, and much later that withdrawal was cancelled. The coordinator, and
any puppet of its making, could then read all up to that point, though it had been no member since the founder's revocation.

**Cause.** The fix of [revived-revocation-unheard](revived-revocation-unheard.md) followed only the earliest cause, both of the grant's end and of each step that undid a lifting.

**Fix.** Where there are several causes, the one that has been in force for longest without a break decides.

**Test.** `TestAFormerMemberReadsOnlyToWhereItLastCeasedToBeOne` in internal/core/ledger/ended_test.go. Four of its five stories fail without the fix, with "the coordinator may
read up to 8, want 6" or the like.

**Cost.** Beside the earliest, only 16 causes are looked at.

**Attempts to break it.** An independent check ran 400 random histories of revocations and withdrawals among five keys. A former member could always read as far as the operation that had last ended its membership. In 183 of 999 states it could read further. That happens when the first cause is lifted while a later one stands: see [reads-to-repeated-revocation](reads-to-repeated-revocation.md). More than 16 causes were not tried.
