# unsendable-subscription-ends-others: in the TypeScript client, a subscription that cannot be sent ends those that are opened with it

**Status:** open.

**Found by.** A tester who attacked the fix of [bad-bookmark-ends-others](bad-bookmark-ends-others.md), on real processes. That fix missed this case, and did not cause it.

**How it showed.** `db.fates(NaN)`, as from parsing a position that was never kept, ended a good live query with `bad_request`. A query with a 9 MB parameter ended it with `too_large`.

**Cause.** The client opens all new subscriptions in one request, and fails them all if that cannot be encoded or is too large. The fix mended only the replica's decoding.

**What was tried.** Nothing yet. The client could send them one at a time after such a failure.

**Test.** `TestBugASubscriptionThatCannotBeSentEndsOthers`, in e2e/field.
