# unsendable-subscription-ends-others: in the TypeScript client, a subscription that cannot be sent ends those that are opened with it

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [bad-bookmark-ends-others](bad-bookmark-ends-others.md), on real processes. That fix missed this case, and did not cause it.

**How it showed.** `db.fates(NaN)`, as from parsing a position that was never kept, ended a good live query with `bad_request`. A query with a 9 MB parameter ended it with `too_large`.

**Cause.** The client opens all new subscriptions in one request, and fails them all if that cannot be encoded or is too large. The fix mended only the replica's decoding.

**Fix.** An edit of the stream that is refused whole is sent again in parts, so only the subscription at fault ends. Its closes, which were lost with it, are sent too.

**Test.** `TestASubscriptionThatCannotBeSentEndsNoOther`, in e2e/field.

**Cost.** After such a refusal, each subscription of that edit takes a request of its own.

**Attempts to break it.** An independent check opened good queries together with fourteen odd ones, such as a cyclic value, half of a surrogate pair, and two that are too large only together, and added more while the replica was down. Only those at fault ended, and the rest went on after the restart.
