# bad-bookmark-ends-others: one malformed subscription ended those that were opened with it

**Status:** fixed.

**Found by.** An independent check that attacked the fixes to the clients, on real processes.

**How it showed.** `db.fates("12")` ended with `bad_request` every live query and `fates` of the same request.

**Cause.** The replica decoded all the subscriptions of a request together.

**Fix.** Each is decoded once it has started, and a fault in it is its own `error` event.

**Test.** `TestAMalformedSubscriptionEndsNoOther`, in internal/api.

**Cost.** A raw client hears of a malformed `query` or `fates` on the stream, and no longer as a 400.

**Attempts to break it.** An independent check opened twelve odd subscriptions, each beside a good one. Those that the replica could read ended alone. Three that could not be sent ended both: [unsendable-subscription-ends-others](unsendable-subscription-ends-others.md).
