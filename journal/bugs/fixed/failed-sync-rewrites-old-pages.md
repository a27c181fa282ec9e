# failed-sync-rewrites-old-pages: after a failed fsync, a checkpoint of the tables could pass with old bytes in its pages

**Status:** fixed

**Found by** reading the code against fsync(2).

**How it showed.** It was not seen on a real disk. With a disk that drops its unsynced pages after a failure, the next checkpoint succeeded.

**Cause.** The next sync read the doubtful pages back and wrote them again, unchecked. Linux may have dropped them by then.

**Fix.** Each slot's checksum is kept until the slot is durable. A slot that reads back otherwise marks the tables as damaged, and they are rebuilt from the log.

**Test.** `TestNoCheckpointPassesWithPagesThatAFailedSyncHasLost`.

**Cost.** One more CRC-32C for each page that is written, which is off the path of a saved write.
