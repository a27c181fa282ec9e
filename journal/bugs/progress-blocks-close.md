# progress-blocks-close: an import whose progress function stalls hangs Close

**Status:** open.

**How it showed.** The function that was given to `Import` for its progress did not return, and `Close` waited for it. By the code, the same goes for `Verify`, and for a repair.

**Cause.** The function is called while the import counts as a user of the node's files. The fix of [import-blocks-close](import-blocks-close.md) moved only the caller's `Read` out of that.

**What was tried.** Nothing was built, since it was found too late to test a fix. The job could run on a goroutine and offer its reports on a channel, so that only the caller's own goroutine calls the function, as an export does with its writer.

**Test.** `TestBugAStalledProgressFunctionHoldsUpClose` in bug_progress_blocks_close_test.go, which is expected to fail.

**Cost.** None.

**Attempts to break it.** None yet.
