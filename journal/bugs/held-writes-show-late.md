# held-writes-show-late: a verified write can wait up to a minute for room in the frontier

**Status:** open.

**How it showed.** There are three cases. In each the write is verified and relayed at once, and only its showing waits.

| case | wait | 4376b9f1 |
| --- | --- | --- |
| Thousands of devices write at the peak rate, and none has seen the last seconds | until a later write names it, and a minute at most | fails the same test |
| A member with some dozens of keys delivers most of a replica's operations, and has its keys replace each other's heads | a minute at most, on the liar's own peers | fails the same test |
| All writing stops in a backlog of over 4,000 heads | the last heads show 2 to 8 s after the silence begins | shows them within 2 s |

**Cause.** A write names every head that its replica shows. So a replica shows at most 1,000 heads, and 32 while it is behind ([how-long-a-write-is-held.md](../how-long-a-write-is-held.md)).
In the first case there are more heads than that, as there are if a liar has over 1,000 keys. In the second the replica believes the link that delivers most. In the third it cannot tell a silence from peers that are short of processor time.

**Fix.** None. [Room that is earned by waiting](../how-long-a-write-is-held.md) spared a replica that keeps up and has under 1,000 heads, but is not in the product. These were considered for the rest.
- A shorter bound than a minute. A partition of 30 s holds honest writes for about as long, and to show them all makes each write need dozens of merges ([peak-backlog](peak-backlog.md)).
- Room for every head that is replaced while a replica is behind. That took honest frontiers from 32 heads to 400.
- Showing everything after 2 s of silence. That ended a surge in a flood of merges ([recovery.md](../recovery.md)).
- Counting a replica as behind only if several links lag. This is the most promising for the second case, and was not built. It would change what every slow replica does, and needs a run on many machines.

**Test.** The three tests in internal/history/waits_test.go whose names begin with `TestBug` are expected to fail.

**Cost.** None.
