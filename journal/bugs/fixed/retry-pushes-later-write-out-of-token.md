# retry-pushes-later-write-out-of-token: a retry in a later generation replaced a later write in the token

**Status:** fixed.

**Found by.** An independent check of session tokens.

**How it showed.** After a drop, the retry of an early request took the place of a later write, and another replica answered without that write.

**Cause.** The greater generation always won, in the replica and in the TypeScript client.

**Fix.** The replica goes by descent in its log. The client keeps both receipts if their generations differ. See [the session token](../../the-session-token.md#one-door-and-one-exit).

**Test.** `TestARetryInALaterGenerationLeavesTheLaterWriteInTheToken` in internal/testing/acceptance/groups, and clients/typescript/test/session.test.ts.

**Cost.** None.
