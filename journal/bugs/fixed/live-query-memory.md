# live-query-memory: forty idle live queries kept 1.9 GB

**Status:** fixed.

**How it showed.** Forty live queries with answers of 50 MB each stayed open. The limits allowed 4,096 of them, also to the read-only token.

**Cause.** Each live query keeps its last answer, and only their number was bounded.

**Fix.** The kept answers, with their queries, are charged to one budget of 256 MB (internal/core/budget). A live query that would exceed it ends with
`overloaded`. The first 64 KB of each is free, so large ones cannot keep out ordinary ones.

**Test.** `TestLiveQueriesShareABoundOnMemory` in tidewatch_test.go. Without the fix it fails with "<nil>, want overloaded". The first reproduction
now passes.

**Cost.** Availability: live queries beyond that budget are refused.

**Attempts to break it.** An independent check only read it. An answer's escapes in JSON were not charged, and now are: see
[reader-takes-writers-room](reader-takes-writers-room.md).
