# concurrent-exports-spoil-backup: two exports to one file shared a temporary file, and one reported success over a corrupt backup

**Status:** fixed.

**Found by.** An independent check of the operator's tools, on real processes.

**How it showed.** A second export began when the first was half done, and was interrupted. The first said that it had written 101 operations, and the import stopped at the 50th.

**Cause.** Both wrote to `FILE.tmp`. That is safe only in a folder that is locked.

**Fix.** Each command writes to a temporary file with a random name.

**Test.** `TestTwoCommandsThatWriteOneFileDoNotMix` in internal/cli, which fails without the fix. The independent check's script passed all five of its trials.

**Cost.** A command that is killed leaves a file `tidewatch-*.tmp`, which the next no longer reuses.

**Attempts to break it.** An independent check ran twelve rounds of four exports to one file under writes, and ended others with signals. The file could be imported each time; a killed export leaves its temporary file, which nothing removes.
