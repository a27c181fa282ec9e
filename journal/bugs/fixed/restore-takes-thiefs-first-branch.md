# restore-takes-thiefs-first-branch: a restored device's guess at its branch decided what `keep_through` cancelled

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [repair-lets-thief-lure](repair-lets-thief-lure.md), on real processes. That fix caused it.

**How it showed.** A thief forked a key with one write, which reached the hub before the owner's five. The owner was restored from its key and the hub's export, and wrote.
Keeping through that write kept the thief's one and cancelled the owner's five, with no warning. A device that had only its key took the longest branch, with the same result if that was the thief's.

**Cause.** Whatever came first in any imported file counted as the device's own. Nothing told a revoker whether a device had known its branch or guessed it.

**Fix.** The log marks what a file has first as *presumed*, which only guides the guess. An operation whose prev was neither written nor recalled in its log says that it *adopts* it, by a flag in its kind.
`checkAdoptions` in ledger/cut.go refuses `keep_through` if it would cancel a branch that parts from the kept one before an adopted operation. That holds too if the device had seen only one branch.
The refusal names both branches, and `cancel_unordered` overrides it.

**Test.** `TestNoGuessAtABranchDecidesWhatACutCancels` in internal/node/branch_test.go: another device's export, a file with one branch, the key alone, and a link before the backup. Without the fix each fails with "the cut was not refused".

**Cost.** Operations and the log's marks each have one more flag, which takes no bytes in an operation.
The cut is also refused where the guess was right: after a restore from the device's own export, which nothing tells from a thief's, and where the device has continued what a thief added to its own branch.
If the guess was wrong, no cut keeps the device's later writes without the thief's branch, so they must be made again.

**Attempts to break it.** An independent check restored the device from its key, an old copy and a hub's export, against a longer and a shorter branch of the thief's, and followed that with a drop, a repair or a last write in another group. Each cut was refused, and nothing was cancelled.
