# late-backlog-says-synced: a replica that had been synced said so throughout any later backlog

**Status:** fixed.

**Found by.** An independent check of the core, on real processes.

**How it showed.** A query gave 16 of 200 rows with `"synced": true`, for as long as a hub's backlog took on a slow line (P36).

**Cause.** Only a backlog that came before the run's first sync counted.

**Fix.** Users are told that the replica is not synced while a member keeps delivering, and the replica lacks something that the member listed over two seconds ago. The status's `reason` names the member.
That goes by places in the member's list. The operations' own times were rejected, since a wrong clock would make all live work a backlog.

**Cost.** The first two or three seconds of a backlog still say `synced`. A hub names all its groups while any has a backlog. A member that trickles a false backlog can clear `synced`, and nothing more: the replica still answers, and vouches for others. The peers are reviewed at every step during a backlog.

**Test.** `TestADeviceThatHasBeenSyncedIsNotWhileALaterBacklogArrives` in internal/cli.

**An independent try at breaking it.** queries, the status and a live query all said so during a backlog, and steady writes raised no false alarm. Writes that took over 5 s each were still called synced (large-writes-backlog-says-synced).
