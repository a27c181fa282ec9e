# first-serve-on-full-disk-fails: `serve` did not start on a full disk if it had never run there

**Status:** fixed.

**Found by.** An independent check of the operator's tools, on real processes.

**How it showed.** A device joined, and its disk filled. `serve` ended with "saving the API's token: no space left on device".

**Cause.** The token was first written by `serve`.

**Fix.** Every command that opens the folder writes it, as it does the spare block for the API's address.

**Test.** The script output.txtar, in internal/cli, sees that both are there. The independent check's script, which needs root, fills a real disk.

**Cost.** None known.

**Attempts to break it.** An independent check found that `init` had been left out: [init-then-full-disk-fails](init-then-full-disk-fails.md).
