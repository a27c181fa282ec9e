# progress-blocks-close: an import whose progress function stalls hangs Close

**Status:** fixed.

**How it showed.** The function that was given to `Import` for its progress did not return, and `Close` waited for it. By the code, the same goes for `Verify`, and for a repair.

**Cause.** The function was called while the import counted as a user of the node's files. The fix of [import-blocks-close](import-blocks-close.md) moved only the caller's `Read` out of that.

**Fix.** `Import`, `Verify` and `ImportCSV` run their job on a goroutine, which offers its reports on a channel and never waits. Only the caller's own goroutine calls the function.

**Test.** `TestAStalledProgressFunctionDoesNotHoldUpClose` in opfiles_test.go, which is the first reproduction. It fails without the fix with "Close waits for the caller's progress function". It stalls only `Import`; the other two share the code.

**Cost.** A slow progress function misses reports, and no longer slows the job. A panic in such a job is no longer on the caller's goroutine, so the caller cannot recover from it, as was already so for an export.

**Attempts to break it.** An independent check called `Close` from inside an import's progress function, and both calls returned. A reader that panics ends the process, but it is read on a goroutine that this fix did not add. `Verify`, `ImportCSV` and a progress function that panics were only read.
