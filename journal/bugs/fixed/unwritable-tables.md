# unwritable-tables: memory grew without bound while only the tables could not be written

**Status:** fixed.

**How it showed.** With every write to `tables.db` failing and the log sound, 600 writes left 641 MB of pages in memory, and writes were still taken.

**Cause.** Showing waits for a checkpoint that is running, but had nothing to wait for while they failed, and nothing held back saves.

**Fix.** While the last checkpoint has failed and over 128 MiB are unsaved, every save fails with the checkpoint's error. So writes get `disk_full`, and peers' operations wait. The timer goes on trying.

**Test.** `TestTablesThatCannotBeWrittenDoNotFillTheMemory` in internal/node/tables_test.go. It fails without the fix because the last write succeeds. The first reproduction now passes.

**Cost.** In that state the replica takes no writes, though the log has room.

**Attempts to break it.** An independent check had a peer send 250 MB to a replica whose tables could not be written, and restarted it twice. It held 143 MB unsaved, and 163 MB after the first restart, so a restart lets in a little more. It caught up once there was room. With only the fsync of the tables failing, nothing stayed in memory, and a start failed with that error.
