# libsql-commit-skips-token: a libSQL transaction over several calls left its write out of the token

**Status:** fixed.

**Found by.** An independent check of session tokens.

**How it showed.** After `transaction()` and `commit()`, another replica answered the client with the old row.

**Cause.** A receipt was replaced only if the same request had checked it, and only `BEGIN` checked.

**Fix.** A new receipt is always added, and the old one goes if the new write descends from it. See [the session token](../../the-session-token.md#one-door-and-one-exit).

**Test.** `TestACommitInALaterCallEntersTheToken` and `TestNoStoryAnswersAClientWithoutItsWrites` in internal/api.

**Cost.** None.
