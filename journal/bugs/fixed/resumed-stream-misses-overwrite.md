# resumed-stream-misses-overwrite: a stream that was resumed while a winner was cancelled for the second time never told of its overwrite

**Status:** fixed.

**Found by.** A stress test of caf34bae on real processes.

**How it showed.** A winner was revived, cancelled and revived again. A reader that resumed while the winner was cancelled never got `overwritten`, though a replay did (P54).

**Cause.** The stream worked out who beat whom in a merge of its own, which remembered that the first revival had used the write up.

**Fix.** The stream [asks the fold](../../asking-the-fold.md).

**Test.** `TestEveryReaderHearsAllThatAReplayTells`, of which 2 seeds in 24 fail on caf34bae.
