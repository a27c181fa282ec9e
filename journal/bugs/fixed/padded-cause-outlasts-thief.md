# padded-cause-outlasts-thief: a thief's padded cause makes an honest insert end counts for good

**Status:** fixed.

**How it showed.** One thief enters a shelter again, with a cause that names 20 honest operations, and so hides its task and that task's 400 hours. The founder types in the task and 5 hours. After the revocation there were 5, and not 405.

**Cause.** An alternative said of at most 16 live operations that they were so, and took the rest as final. The honest causes took over the thief's padding, and the second of them left out the thief's own operation.

**Fix.** An alternative leaves out none of its terms. A first fix still left out an operation that had a later one on the same branch.

**Test.** `TestAThiefsPaddedCauseEndsNoCountsForGood` in retyping_test.go. It fails without the fix with "got [[5]], want [[405]]". `TestACauseRestsOnEachGrantThatAKeyHasUsed` fails with the first fix, with no assignment.

**Cost.** A cause has a term for each operation that it rests on. A row under over 256 hidden ancestors, each moved or entered again by another operation, or over 32 in a large transaction, can inherit as in [many-keys-row-inherits](many-keys-row-inherits.md).

**Attempts to break it.** An independent check broke the first one. A key ended a shelter under a grant that a thief had made, and then moved a task there under its own. The cause kept only the move, and the task's assignment stayed lost after the revocation. The independent check removed the shortening, and nobody has attacked that.
