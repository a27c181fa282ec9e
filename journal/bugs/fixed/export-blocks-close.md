# export-blocks-close: an export whose reader stalled hung Close and any repair

**Status:** fixed.

**How it showed.** As in [import-blocks-close](import-blocks-close.md), with an `io.Writer` that stopped taking bytes.

**Cause.** The export wrote to the caller's writer while it counted as a user of the node's files.

**Fix.** The node writes into a pipe, which is closed when the node stops. Only the caller's own goroutine writes to the caller's writer.

**Test.** `TestAStalledFileHoldsUpNeitherARepairNorClose` in opfiles_test.go. It fails without the fix because the repair never comes. The first reproduction now passes.

**Cost.** One more copy of the bytes.

**Attempts to break it.** An independent check stalled five exports and five exports to SQLite at once, wrote meanwhile, cancelled some and closed the replica. `Close` returned, and each export gave an error.
