# import-blocks-close: an import whose source stalled hung Close and any repair

**Status:** fixed.

**How it showed.** With an `io.Reader` that stopped giving bytes, `Close` never returned, and a replica that had found damage refused every call.

**Cause.** The import waited for the caller's `Read` while it counted as a user of the node's files, for which a close waits.

**Fix.** The file is read on a goroutine that uses nothing of the node's, and the import waits for that only after it has let go of the node.

**Test.** `TestAStalledFileHoldsUpNeitherARepairNorClose` in opfiles_test.go. It fails without the fix because the repair never comes. The first reproduction now passes.

**Cost.** None known.

**Attempts to break it.** An independent check read `ImportCSV`, which takes in its whole file before it uses the node, and ran an import whose progress function stalled. That still hangs `Close`: [progress-blocks-close](progress-blocks-close.md).
