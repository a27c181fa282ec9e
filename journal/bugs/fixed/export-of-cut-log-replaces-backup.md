# export-of-cut-log-replaces-backup: after one bad bit, export replaced the good backup with the cut log

**Status:** fixed.

**How it showed.** `tidewatch export backup.ops` opened a damaged folder, cut its log, wrote what was left over the backup, and exited with 0. Ten rows became one.

**Cause.** An export was prepared like a stale read, and did not ask whether the log was whole.

**Fix.** An export of everything fails with `catching_up` for as long as the log lacks what was cut from it, and says to keep the last backup. That lasts beyond catching up with a peer, if a write of the device's own is known to be missing. The command replaces its file only on success. An export with holdings, which is no backup, still works.

**Test.** `TestACutLogIsNotExportedAsABackup` and `TestALogThatHasLostAnUnsentWriteIsNotExportedAsABackup` in repair_test.go. They fail without the fix because the export succeeds. The first reproduction now passes.

**Cost.** No backup can be made during a repair, until the loss is mended or accepted.

**Attempts to break it.** An independent check destroyed an unsent write that no index named yet, and the export [went ahead](unnamed-own-write-lost.md). That is fixed. The test fails without the refusal. By reading: if `salvage.json` decays as well, the repair forgets what it had lost.
