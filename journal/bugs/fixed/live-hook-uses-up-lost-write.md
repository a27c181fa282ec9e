# live-hook-uses-up-lost-write: `useQuery` could use up the session's one `lost_write`

**Status:** fixed.

**Found by.** An independent reading of the clients.

**How it showed.** The hook showed the error for a twentieth of a second, and then its retry succeeded. No other call was told.

**Cause.** The hook treated the error as any other, which the next answer clears.

**Fix.** The hook keeps that `error` beside its later answers.

**Test.** The last test in clients/typescript/test/session.test.ts.

**Cost.** None.
