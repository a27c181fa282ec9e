# command-writes-on-cut-log: without serve, commands answered from a log that was known to be cut, and forked the key

**Status:** fixed.

**Found by.** An independent check of the operator's tools, on real processes.

**How it showed.** After one bad bit, `sql` counted 2 rows of 20 without a word, and an insert forked the key.

**Cause.** A replica that is opened offline waits for no peer, and its repair took that for a wait that was over.

**Fix.** If it knows of a peer, it answers `catching_up` until it has caught up with one or an import has mended the log, as it does under `serve`.

**Test.** `TestACutLogThatIsOpenedOfflineWaitsForItsPeer` in repair_test.go, which fails without the fix. The independent check's script now shows refusals and no fork.

**Cost.** Such a folder gives only `stale` reads until `sync` has run, or it is opened with `--accept-old-disk`.

**Attempts to break it.** An independent check tried ten commands on a founder's cut log, and reads on a member's, also after a kill, an import of too old a backup and a failed `sync`. All were refused until a whole backup was imported, and no key forked.
