# broken-link-forgets-listed-writes: a replica can say synced without the last writes that a member had listed before its link broke

**Status:** fixed. It gave a wrong answer: [the API](../../../docs/api.md) promises `"synced": false` while a member has told of operations that have not come.
No write is lost. The operations come as soon as the replica meets anyone who has them.

**Found by.** Reading the fix of [backlog-outgrows-its-statement](backlog-outgrows-its-statement.md), which covers only a backlog that has stopped growing.

**How it shows.** A hub writes 200 large notes, which a phone fetches over a slow link. The hub then writes 50 more in five seconds, and goes away at once. The phone has about 65 notes, and by its own `behind` knows of over 235.
It meets a neighbour that has the first 200, and says that it is synced with those.

**Cause.** Only the heads of a statement became doubts, and only doubts outlast a link. The reader asked for a statement when a backlog was two seconds old, and again when it had paused.
What the member listed after its last statement was known only to the link. So was a whole backlog whose link broke before the first statement came.

**Fix.** The floor keeps the names that the list itself has given, and the reader asks for nothing. [What a list owes](../../what-a-list-owes.md) has the rule, the other fixes and the cost.

**Tests.** `TestWritesThatWereListedAfterTheLastStatementAreNotForgotten` and `TestABacklogWhoseLinkBreaksAtOnceIsNotForgotten` in internal/testing/acceptance/catchup, and `TestASenderNamesAllThatItCounts` in internal/sync/engine.
The first failed in 240 runs of 240 before the fix. Its first version had tiny late notes, and passed about one run in ten, because they had overtaken the backlog and the phone did have them.
