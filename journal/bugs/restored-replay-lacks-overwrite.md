# restored-replay-lacks-overwrite: a restored device is not told of an overwrite whose winner it fetched first

**Status:** open.

**Found by.** A tester who attacked the fixes to the clients, on real processes.

**How it showed.** An offline write was beaten, and a replay said so. The folder was restored from an earlier copy, and fetched the winner and then the write. No replay told of the overwrite. The rows are right.

**Cause.** A stream sets against the device's write only what follows it in the log, and what has been revived. That is enough only for a write that was made on this log.

**What was tried.** Only reasoned. The log does not say which of the device's operations were fetched, or what each has not seen. Asking each row's history takes a flush for every write, and misses `UNIQUE` values. The operations that were received after the write's own time are the right candidates, but after a restore from the key alone that is the whole log for each write, so it needs a bounded index of them by row and value.

**Test.** `TestBugARestoredDeviceIsNotToldOfAnOverwrite`.
