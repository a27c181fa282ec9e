# held-pages-keep-the-disk: the scratch file of held operations kept the space that the log needed

**Status:** fixed.

**How it showed.** With the disk full, a save of the held operations failed, and `ops.held` kept its 5 MB. After a crash the file, which may have 1 GiB, stayed for the whole of the next run.

**Cause.** The paging of [peak-backlog](../peak-backlog.md) emptied the file only once all in it had been saved, and only if this run had written to it with success.

**Fix.** A failed save brings everything back into memory, as the next save would anyway, and empties the file. A start removes it. A write that failed half way counts as one.

**Test.** `TestTheScratchFileGivesWayToTheLogOnAFullDisk` and `TestAStartRemovesThePagesThatACrashLeft` in internal/history/paging_test.go. They fail without the fix with
"ops.held keeps 4944570 bytes that the log needs" and "ops.held still has 27 bytes".

**Cost.** After a failed save the parents of held operations are in memory too.

**Attempts to break it.** An independent check paged out 21,552 operations, filled the disk, and saved twice without making room. The first save failed, the second succeeded in the space that the file gave back, and nothing was left waiting.
A failure to read the file while it is brought back was only read: the file is then kept, and the history reports the damage.
