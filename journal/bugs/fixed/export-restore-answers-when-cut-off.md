# export-restore-answers-when-cut-off: a device that was restored from an export answered after 5 s

**Status:** fixed.

**How it showed.** The key was put in an empty folder, a backup was imported, and `serve` could not reach its peer. It answered without its own later write, and would have
taken one that forked its key.

**Cause.** The fix of [old-disk-answers-when-cut-off](old-disk-answers-when-cut-off.md) knew only of copied folders and cut logs.

**Fix.** Before an import saves an operation that this device signed and that its log lacks, it notes that in `peers.json`. The replica then counts as a copy, until it has caught
up or is started with `--accept-old-disk`. A backup in which the device has no operation cannot be told from a first join by file.

**Test.** `TestADeviceThatIsRestoredFromAnExportWaitsForAPeer` in catchup_test.go. It fails without the fix with "it answers from the backup". The first reproduction, a story
in check/story/recovery.go, now passes.

**Cost.** Availability: such a replica takes no write while it is cut off from the peers that it knows of, unless its owner says so.

**Attempts to break it.** An independent check only read it. A file cannot set the flag with a forged operation, and the flag is saved before the import. If that save fails, a second import in the same run does not try it again. That was not run.
