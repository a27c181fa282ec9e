# thiefs-revocation-frees-beds: a thief's revocation freed honest members' bookings for good

**Status:** fixed.

**Found by** an independent check of procedures.

**How it showed.** Once the thief was revoked the calls were live again, but stayed undone.

**Cause.** An undoing was final.

**Fix.** A call is due while it is live and its last decision is an undoing. Such calls run in their first order. See [the rule](../../a-call-is-its-insert.md).

**Test.** `TestCallsThatAThiefHasCancelledRunAgainInTheirOrder` and `TestADocketIsAFunctionOfTheLiveLog`.

**Cost.** A call that is live again may find its bed taken.
