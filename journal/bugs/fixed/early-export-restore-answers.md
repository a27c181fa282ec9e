# early-export-restore-answers: a device that was restored from an export older than its first write answered when cut off

**Status:** fixed.

**Found by.** An independent check of the operator's tools, on real processes.

**How it showed.** A device joined, made an export, and wrote later. It was restored from `key`, `joined.json` and that export, with its peer down. After 5 s it answered without its write, and its next write forked its key.

**Cause.** The fix of [export-restore-answers-when-cut-off](export-restore-answers-when-cut-off.md) took an import for a restore only if the file had an operation of the device's own.

**Fix.** An import into an empty log is also a restore if `joined.json` shows that the device has joined before. For a device that was enrolled with `grant`, such a file still cannot be told from its first join by file: see [early-export-without-ticket](early-export-without-ticket.md).

**Test.** `TestADeviceThatIsRestoredFromAnExportOlderThanItsFirstWriteWaitsForAPeer` in catchup_test.go fails without the fix with "it answers with".

**Cost.** Availability: a device whose join was cut before anything had come, and that then imports the database, waits as a copy does.

**Attempts to break it.** An independent check restored from such a backup in eight ways: by command, through `serve`, and after a try that was cut off. It held.
