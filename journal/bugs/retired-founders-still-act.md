# retired-founders-still-act: a threshold of retired founders can still act

**Status:** open.

**Found by.** The design of [successions](../succession.md).

**How it showed.** Retired keys sign an operation whose past lacks their retirement. It is valid and live.

**Cause.** An operation's founders are those of its own past.

**Fix.** None. Two thresholds that retire each other are symmetric, so no function of the set of operations can choose the honest one. What is left to try is an alert on a founders' operation that lacks a succession which the replica holds. That would tell of the harm, and not end it.

**Test.** `TestBugRetiredFoundersCannotGrant`, in internal/core/ledger.

**Cost.** None.
