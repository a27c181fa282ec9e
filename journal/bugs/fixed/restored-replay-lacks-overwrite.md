# restored-replay-lacks-overwrite: a restored device is not told of an overwrite whose winner it fetched first

**Status:** fixed.

**Found by.** An independent check that attacked the fixes to the clients, on real processes.

**How it showed.** An offline write was beaten, and a replay said so. The folder was restored from an earlier copy, and fetched the winner and then the write. No replay told of the overwrite. The rows are right.

**Cause.** A stream sets against the device's write only what follows it in the log, and what has been revived. That is enough only for a write that was made on this log.

**Fix.** If a stream passes writes of the device's own that were fetched, it sets all earlier row changes of their groups against them, as it does revived ones. The line comes after the last such write.

**Test.** `TestARestoredDeviceHearsOfAnOverwriteWhoseWinnerItFetchedFirst`, and `TestARestoredDeviceHearsOnlyOfConcurrentWrites` against false news.

**Cost.** Such a stream reads those groups' logs once more. A write that the device itself has since replaced gets no line, where the lost folder may have given one.

**Attempts to break it.** An independent check replayed random histories of two groups after restores and drops. Each replay from the start told of the same overwrites as before. But a stream that is resumed between the last fetched writes of two groups misses those of the first.
