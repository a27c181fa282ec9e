# padded-cause-outlasts-thief: a thief's padded cause makes an honest insert end counts for good

**Status:** fixed.

**How it showed.** One thief enters a shelter again, with a cause that names 20 honest operations, and so hides its task and that task's 400 hours. The founder types in the task and 5 hours. After the revocation there were 5, and not 405.

**Cause.** An alternative said of at most 16 live operations that they were so, and took the rest as final. The honest causes took over the thief's padding, and the second of them left out the thief's own operation.

**Fix.** A live operation is left out only if the alternative has a later one on the same branch of its chain, since a revocation that keeps that one keeps both.

**Test.** `TestAThiefsPaddedCauseEndsNoCountsForGood` in retyping_test.go. It fails without the fix with "got [[5]], want [[405]]".

**Cost.** A cause has a term for each branch that it rests on. A row under over 256 hidden ancestors, each moved or entered again by another key, can inherit as in [many-keys-row-inherits](many-keys-row-inherits.md).

**Attempts to break it.** None yet.
