# failed-fsync-answered-503: when the disk went away, a write was told that nothing was saved, and was there after the restart

**Status:** fixed.

**Found by.** An independent check that checked a record of clients' requests against the promises, on real processes.

**How it showed.** While a write's fsync was failing, another client's read of the log failed too. The write got a 503, and its row showed after a restart.

**Cause.** Once any read has met damage, every call's error was replaced by the news that the replica is restarting.

**Fix.** The error of a save that has gone to the disk is marked, and stays an internal error, which allows for its turning up.

**Test.** `TestAWriteWhoseFsyncFailsIsNotToldThatNothingWasSaved` in internal/node, which fails without the fix. The independent check's script passes.

**Cost.** None known.

**Attempts to break it.** An independent check repeated it with several writers, a grant, a change of schema and a full disk's error, and each that turned up had got a 500 or a 507, unless it had a request id. Such a write still gets a 503 and is saved, as before the fix (request-id-fsync-answered-503).
