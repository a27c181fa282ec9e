# retry-hides-lost-write: a retry used up the session's one `lost_write`

**Status:** fixed.

**Found by.** An independent check of session tokens.

**How it showed.** A retry got its first answer, with a token that no longer named a missing write. No call told of the loss.

**Cause.** The check took the receipt out, and the retry then dropped the check's error.

**Fix.** The error carries the receipts, and they leave only if the outermost call ends with that error. Each subscription of a shared stream has its own copy of the token. See [the session token](../../the-session-token.md#one-door-and-one-exit).

**Test.** `TestARetryDoesNotUseUpTheWordOfALostWrite` and `TestOnlyASubscriptionsErrorTakesALostWriteOutOfTheToken` in internal/api.

**Cost.** None.
