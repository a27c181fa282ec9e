# narrowed-run-ends-other-waits: one run with `--follow north` ended the wait of a cut log or an empty disk for the south too

**Status:** fixed.

**Found by.** An independent check that attacked the fixes to catching up, on real processes.

**How it showed.** A device whose writes were all in the south started from its key with `--follow north`. Later it followed both, with its peer paused, answered without its own write, and forked its key. A log that had lost 41 writes in the south was synced with `--follow north`, and then counted 1 row of 42.

**Cause.** Only a copy remembered in which groups it had caught up: see [narrowed-sync-clears-copy](narrowed-sync-clears-copy.md).

**Fix.** An empty disk keeps the same list, and stays `filling` until that has all its groups. A repair that ends only because a narrowed run has caught up first marks the folder as a copy, which has caught up in those groups.

**Test.** `TestAnEmptyDiskThatWasFilledInOneGroupStillWaitsForTheOthers` and `TestACutLogThatWasRepairedInOneGroupStillWaitsForTheOthers` in filling_test.go fail without the fix with "it answers with".

**Cost.** A new device cannot be told from one that is restored from its key. So if its first start has `--follow`, it needs a peer when it first follows more, and until then a command that writes with no `serve` warns, or asks.

**Attempts to break it.** An independent check filled a folder in one group, and cut off the download of another. `serve` waited, but a command without it did not: [command-answers-part-of-second-group](command-answers-part-of-second-group.md). Cut logs were not tried.
