# broken-link-forgets-listed-writes: a replica can say synced without the last writes that a member had listed before its link broke

**Status:** open. It gives a wrong answer: [the API](../../docs/api.md) promises `"synced": false` while a member has told of operations that have not come.
No write is lost. The operations come as soon as the replica meets anyone who has them.

**Found by.** Reading the fix of [backlog-outgrows-its-statement](fixed/backlog-outgrows-its-statement.md), which covers only a backlog that has stopped growing.

**How it shows.** A hub writes 200 large notes, which a phone fetches over a slow link. The hub then writes 50 more in five seconds, and goes away at once. The phone has about 65 notes, and by its own `behind` knows of over 235.
It meets a neighbour that has the first 200, and says that it is synced with those.

**Cause.** Only the heads of a statement become doubts, and only doubts outlast a link. `arrears` in internal/node asks for a statement when a backlog is two seconds old, and again once all of that has come or the list has paused for a second.
What the member lists after its last statement is known only to the link. By the code, the same holds for a whole backlog whose link breaks before its first statement has come. No test shows that case.

**Fixes that were weighed.** None was built, so the prices are reasoned and not measured.

| Fix | Price |
|---|---|
| Ask again at a doubling pace while the backlog grows | It narrows the hole and does not close it, since a link can break after any statement. At a quick pace it risks [the loop of statements](../draining-a-backlog.md) |
| When such a link ends, keep a doubt that names nothing | It is small, and closes the hole. But no arrival ends such a doubt. If a hub dies at its peak, every phone that lagged stays unsynced until the hub is back or revoked, or the phone's owner gives the work up |
| When the link ends, keep the short names of the list's last entries | The floor stores and seeks whole ids, so it needs a new kind of doubt, in its file too. A reader that is far behind may know only the list's length, and not its last names |
| Have the sender give the ids of its new heads whenever it tells a lagging reader that the list has grown | It closes the hole with doubts that any peer can end, and looks best. It changes the wire, adds 32 bytes for each head on links that are already behind, and the floor must replace a source's earlier doubts within its bounds |

With any fix, a replica that was told of a write which died with its only holder stays unsynced until that is given up. That is so today for the heads of a statement.

**Test.** `TestBugWritesThatWereListedAfterTheLastStatementAreForgotten` in internal/testing/acceptance/catchup is expected to fail. It runs on the fake clock.
It failed in 240 runs of 240. If the hub idles for ten seconds before it goes, so that it is asked again, the test passes (five runs of five).
A first version had tiny late notes, and passed about one run in ten, because they had overtaken the backlog and the phone did have them.
