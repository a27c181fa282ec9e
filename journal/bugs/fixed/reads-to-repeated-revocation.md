# reads-to-repeated-revocation: a revoked key could read on, up to a later revocation that took over from its first

**Status:** fixed.

**How it showed.** An independent check of [reads-past-standing-revocation](reads-past-standing-revocation.md) saw former members read beyond their loss of membership in 183 of 999 random states. Honest use meets it: a lead revokes a thief, and much later a founder repeats that revocation and revokes the lead, as the documents advise. The thief could then read all that lay between the two revocations, though it had never been a member again.

**Cause.** Only the barriers that stand now were asked. One that has been lifted since counted for nothing, though it had held until the next took over.

**Fix.** The ledger works out when each barrier that concerns the grant was in force, and lets the key read to the start of the last unbroken period without membership (`endedThroughout`). It reads further only as far as two of those barriers are concurrent. A device may then have got the lifting from elsewhere without the revocation that took over, and would take itself for a member for good. For the same reason the old answer stands if the first revocation is a leftover, which no reader is sent, and if one of the revokers has been suspended.

**Test.** `TestRepeatingARevocationShowsItsVictimNothingMore` and `TestInAnOrderedHistoryAFormerMemberReadsJustToItsLossOfMembership` in internal/core/ledger/ended_test.go fail without the fix with "the coordinator may read up to". `TestWhatAFormerMemberMayReadTellsItSoWhateverElseItHolds` checks the other direction, in random concurrent histories.

**Cost.** Ordering two barriers reads the log between them, once, and at most 65,536 operations for each question. Until that is done the key gets the smaller answer. A device may know only its first revocation, and so show that one's cut.

**Attempts to break it.** An independent check took it out, and saw both tests fail as quoted. Each of the three exceptions above was run, and lets the key read beyond its revocation. They are open as [reads-to-later-revocation](reads-to-later-revocation.md). The timeline was quadratic, which is fixed as [barriers-are-quadratic](barriers-are-quadratic.md).
