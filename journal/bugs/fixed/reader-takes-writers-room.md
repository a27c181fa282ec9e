# reader-takes-writers-room: the read-only token could still make writes fail, and take memory without a bound

**Status:** fixed.

**How it showed.** Five unread answers to the read-only token made the `COMMIT` of a libSQL transaction that read 2 MB fail. Forty unfinished requests
held 280 MB, with no bound on their number. A pipeline of 1.8 MB of `{}` was answered with 58 MB. An answer of control characters held six times what
it was charged. And a `store_sql` that found no room let the rest of its transaction commit without that statement.

**Cause.** Both tokens shared one budget, which counted rows as they are in memory, and requests not at all. A text that found no room was no setback
to its call.

**Fix.** Each token has its own budget for answers, and its own libSQL streams. The read-only token's requests are charged as they are read, for what
they may be decoded into (internal/api/memory.go). Answers are charged for their escapes too. A text that finds no room fails the call's later
statements.

**Test.** The last four tests of internal/api/memory_test.go, and `TestATextThatFindsNoRoomStopsItsTransaction` in internal/api/hrana/hrana_test.go.
Without the fix they fail with "results.2.type is error", "got 200, with 58 MB", "280 MB of unfinished requests are held", "an answer beyond the
bound" and the row `gym` saved.

**Cost.** The budgets come to twice as much in all. A request with the read-only token may have about a million values. The number of connections is
still bounded only by the system, for callers with no token too, and each may hold 64 KB of each budget for free.

**Attempts to break it.** An independent check tried other things that JSON spells at length. The characters U+2028 and U+2029 took twice what
they were charged, and the names of columns, which `SELECT *, *` repeats, six times. Both are now charged, and `TestAnUnreadAnswerIsChargedForItsJSON` fails
without that with "an answer beyond the bound". Nobody else has attacked that addition.

By reading, both tokens still share the budget of live queries, so the read-only token can have the other's large live queries refused. That fails no write.
