# doubtful-batch: a batch whose fsync had failed was later shown, answered and acknowledged, and a power cut lost it

**Status:** fixed.

**How it showed.** An fsync failed on a disk that then refused to overwrite or truncate. After a restart the batch read back, so a retry was answered as saved, or a peer's write was acknowledged.

**Cause.** Linux keeps the pages of a failed fsync readable, and never writes them. `Open` writes a last Sync that has no receipt again, but went on as if it had when the disk refused. Hiding such a Sync would be wrong too, since one that has only lost its receipt looks the same, and has been shown.

**Fix.** If the disk refuses the rewrite, `Open` fsyncs, has the system forget its cached pages (`POSIX_FADV_DONTNEED`), and reads the Sync again. What is then there is on the disk, and counts. What is not is a torn write. The test disk has the same call. The system's part was tried once, with ext4 on a loop device whose backing store was full: after the failed fsync 200,000 bytes read back, and after the call what had not been written no longer did.

**Test.** `TestAWriteWhoseFsyncFailedIsNeitherShownNorAnsweredAfterARestart` and `TestABatchWhoseFsyncFailedIsNotAcknowledgedAfterARestart` in internal/node/repair_test.go, which fail without the fix because the batch shows and is acknowledged. `TestOpensOnADiskThatRefusesEveryChange` in internal/store/oplog has both kinds of Sync. The first reproductions now pass.

**Cost.** Such a start reads the log's end twice. Other systems have no such call here: Darwin and the BSDs are reported to discard or retry those pages, and none of them, nor Windows, has been tried.

**Attempts to break it.** An independent check read it, and took out the reading back, after which `TestOpensOnADiskThatRefusesEveryChange` fails. The run of disasters, which fills the disk at an fsync, was run on fresh seeds. No real file system was tried.
