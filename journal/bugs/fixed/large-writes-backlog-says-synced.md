# large-writes-backlog-says-synced: a backlog of large writes on a slow line is called synced most of the time

**Status:** fixed.

**Found by.** An independent check of the fix of [late-backlog-says-synced](late-backlog-says-synced.md), on real processes.

**How it showed.** Twelve writes of 500 KB went over a line of 40 KB/s. In 17 of 22 seconds a query said `"synced": true` while `behind` was above zero, with at most 2 of the 12 rows (P36). With the same bytes in 600 writes, it never did.
It takes writes that each need over five seconds to arrive.

**Cause.** `arrears.review` in internal/node counts a member as delivering only for five seconds after a whole operation has come, and not at all before the first.
Arrears are also kept by link, so each reconnection in a backlog says `synced` for two seconds again. That was seen in one run, and the test does not cover it.

**Fix left to try.** Also count the bytes received of a pulled operation as delivering. For reconnections, keep arrears by member.

**Fix.** Neither of those. A backlog counts however slowly it comes, and its heads are saved as doubts, which outlast the link. See [one meaning of synced](../../one-meaning-of-synced.md).

**Tests.** `TestABacklogOfLargeWritesIsNotCalledSynced` in internal/cli, and `TestALaterBacklogIsNotForgottenWhenItsLinkBreaks` in internal/testing/acceptance/catchup.
