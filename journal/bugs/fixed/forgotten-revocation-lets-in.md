# forgotten-revocation-lets-in: after 256 later withdrawals, a key that is still revoked can read by showing its revoker's revocation

**Status:** fixed.

**How it showed.** The history is that of [shown-lifter-cancels-withdrawal](shown-lifter-cancels-withdrawal.md), followed by 256 revocations of others, each withdrawn. A replica that is shown the revoker's revocation takes the key for a member. Once it holds that operation, it does not.

**Cause.** `mayBringBack` in internal/core/ledger/lifted.go went by a list of the latest 256 undone barriers, as in [old-lifting-unheard](old-lifting-unheard.md). It took a revocation that was not listed for one that cannot come back.

**Fix.** It follows the index of [old-lifting-unheard](old-lifting-unheard.md) from the key's own grants, and so meets every revocation of those. A device's credentials find what lifted its revocation in the same way.

**Test.** `TestNoKeyIsLetInPastARevocationThatWasWithdrawnLongAgo` in internal/core/ledger/ended_test.go is the first reproduction. It fails without the fix with "with the revocation shown, its access is {Member:true".

**Cost.** That of old-lifting-unheard.

**Attempts to break it.** An independent check took it out, and saw the test fail as quoted. `mayBringBack` was read for a way to be let in, through its cut of 16 causes too, and none was found: a barrier returns only if all of its undoers fall, so any one of them will do. Its work had no bound, and now has that of [barriers-are-quadratic](barriers-are-quadratic.md), at which it refuses.
