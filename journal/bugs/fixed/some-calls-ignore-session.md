# some-calls-ignore-session: some calls ignored the session's token

**Status:** fixed.

**Found by.** An independent check of session tokens.

**How it showed.** After a snapshot was restored, `/v1/ops`, `explain`, `export`, `/v1/changes` and `/v1/people` answered a client without its own write.

**Cause.** Each call had to remember to check the token.

**Fix.** The outermost call checks it, unless it is on a short list. The HTTP API checks before it looks up a prefix. A stream of changes still opens on an old folder, since it tells of each later change too. Refusing it was tried, and kept a device whose key had forked from hearing that its writes were cancelled. See [the session token](../../the-session-token.md#one-door-and-one-exit).

**Test.** `TestEveryRouteTellsOfALostWriteOnceOrIsAnException` in internal/api.

**Cost.** More calls can wait for a write.
