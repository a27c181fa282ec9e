# mirror-misses-rolled-back-server: the copy stayed old after PostgreSQL had lost its latest commits

**Status:** fixed.

**Found by** an independent check of the mirror.

**How it showed.** After a failover in a quiet time, a closed shelter stayed open.

**Cause.** The mirror learnt of a lost connection only at the next write.

**Fix.** It pings at each of the stream's heartbeats. See [the rule](../../a-mirror-that-goes-on.md).

**Test.** `TestTheMirrorNoticesAServerThatHasLostItsLatestCommits` in examples/mirror.

**Cost.** One ping every ten seconds.
