# closed-subscription-speaks-last: a closed subscription's rows came after those of the next with its number

**Status:** fixed.

**Found by.** An independent check of the API behind proxies and slow clients.

**How it showed.** A client closed number 1, opened it for another query, and got the first query's rows last.

**Cause.** A subscription sent what it had worked out, though it had been closed.

**Fix.** A line is written under the stream's lock only if its subscription is still open. A subscription that fails frees only its own number.

**Test.** `TestAClosedSubscriptionSaysNothingUnderItsSuccessorsNumber` in internal/api.

**Cost.** None.
