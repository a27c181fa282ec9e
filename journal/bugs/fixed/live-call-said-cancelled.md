# live-call-said-cancelled: a caller who was moved while it waited was told that its call was cancelled

**Status:** fixed.

**Found by** an independent check of procedures.

**How it showed.** The call then ran.

**Cause.** An empty answer was taken for a cancellation.

**Fix.** The ledger says whether the call is cancelled. Otherwise the call is pending. See [the rule](../../a-call-is-its-insert.md).

**Test.** `TestACallerThatIsMovedWhileItWaitsIsNotToldOfACancellation`.

**Cost.** None.
