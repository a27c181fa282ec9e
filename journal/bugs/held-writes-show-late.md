# held-writes-show-late: a verified write can wait seconds, and at worst minutes, for room in the frontier

**Status:** open, as a delay of seconds. A liar's rotating chains no longer break the 30 s for converging, unless the liar has thousands of keys.

**How it showed.** There are three cases. In each the write is verified and relayed at once, and only its showing waits.

| case | wait | 4376b9f1 |
| --- | --- | --- |
| Thousands of devices write at the peak rate, and none has seen the last seconds | until a later write names it, and a minute at most | fails the same test |
| A member with some dozens of keys delivers most of a replica's operations, and has its keys replace each other's heads | a minute at most, on the liar's own peers | fails the same test |
| All writing stops in a backlog of over 4,000 heads | the last heads show 2 to 8 s after the silence begins | shows them within 2 s |

**Cause.** A write names every head that its replica shows. So a replica shows at most 1,000 heads, and 32 while it is behind ([how-long-a-write-is-held.md](../how-long-a-write-is-held.md)).
In the first case there are more heads than that, as there are if a liar has over 1,000 keys. In the second the replica believes the link that delivers most. In the third it cannot tell a silence from peers that are short of processor time.

**Fix.** In part. An author's operations are all shown once that author has added none for 8 s (history/silence.go). No liar can make an honest author seem to write on, so honest writes show 8 s after they stop.
The exception is a replica that is behind, and has admitted writes of over 2,048 authors within 8 s. There the rule would show thousands of heads, each of which a later write of the backlog is about to name.
The exception ends 8 to 16 s after the crowd has stopped. With 400 honest writes among a thief's rotating chains, some were still held after 15 s, and now none is.
The simulated surge and partition of [peak-backlog](peak-backlog.md) need no merge, as before, and take 0.75 and 27.75 s.

These were reasoned, and not built.
- *Places for each link or sponsor.* A place is freed only by a write that names its head, so once honest writes stop, the first few would keep every place.
- *Showing an operation that has been a tip for long.* A thief names the honest tips in a chain that is itself held, and keeps extending that chain.
- *Holding an operation for as long as it took to arrive,* by its signed time. That would hold the writes of a healed partition for the whole minute.

On a replica that keeps up, an operation also shows after half a second if a write could name all that its partition holds (`hasEarnedRoom` in history/frontier.go).
With 900 lagging writers, or a thief's 512 rotating keys and no claimed backlog, the longest wait is then under 0.57 s. With the thief it was over 3 s.

**What is left.** With over 1,000 heads, or a claimed backlog, the first two cases wait for 8 s after their author's last write, where the tests ask for 2 s, and the third is unchanged. The writes of an author who never pauses can still wait for a minute.
All can wait for five minutes on the peers of a liar who has over 2,048 keys, delivers most of their operations, claims a backlog, and has or relays the writes of eight sponsors (history/breadth.go). That was one minute, which [an honest backlog outlasts](peak-backlog.md).

**Earlier tries.** [Room that is earned by waiting](../how-long-a-write-is-held.md) spared a replica that keeps up and has under 1,000 heads, within a quarter of a second, but widened the calm's frontier too. These were considered for the rest.
- A shorter bound than a minute. A partition of 30 s holds honest writes for about as long, and to show them all makes each write need dozens of merges ([peak-backlog](peak-backlog.md)).
- Room for every head that is replaced while a replica is behind. That took honest frontiers from 32 heads to 400.
- Showing everything after 2 s of silence. That ended a surge in a flood of merges ([recovery.md](../recovery.md)).
- Counting a replica as behind only if several links lag. This is the most promising for the second case, and was not built. It would change what every slow replica does, and needs a run on many machines.

**Test.** `TestHonestWritesShowOnceTheyStopThoughAThiefWritesOn` in internal/history/silence_test.go fails without the rule, in all four of its cases. The three tests in waits_test.go whose names begin with `TestBug` are expected to fail.

**Cost.** A replica that keeps up while thousands of writers lag by over 8 s shows their heads, and its next write needs merges. So it does for a thief's thousands of idle keys, after 8 s in place of a minute.

**An independent try at breaking it.** 150 authors' concurrent writes reached a busy replica; all showed within a second, so the rule for a silent author was not reached.
