# drop-lets-thief-lure: after a group was dropped and fetched again, a thief's longer branch took over the owner's next write

**Status:** fixed.

**Found by.** An independent check that attacked the fix of [repair-lets-thief-lure](repair-lets-thief-lure.md), on real processes.

**How it showed.** The owner wrote two operations in a group, and a copy of its key wrote five after the first. The owner dropped the group and followed it again, or was restored from its key and linked before it imported its backup.
Its next write continued the thief's branch. Keeping through that write kept the thief's five and cancelled the owner's second, with no warning.

**Cause.** A drop kept no record of the device's branch, so its own operations came back as any others. A backup says nothing of operations that are known already.

**Fix.** Before a drop, `peers.json` notes the last operation of each chain that the device knows for its own (`LastWrite.Own`). The ledger marks that as recalled when it comes back.
A device that links before it imports can only guess, and that cut is refused: see [restore-takes-thiefs-first-branch](restore-takes-thiefs-first-branch.md).

**Test.** `TestADeviceKeepsToItsOwnBranchInAGroupThatItHasDropped` in drop_test.go, and the case "a link and then its backup" of `TestNoGuessAtABranchDecidesWhatACutCancels` in internal/node/branch_test.go. Both fail without the fix.

**Cost.** `peers.json` has one id for each partition in which the device had written when it last dropped a group.

**Attempts to break it.** An independent check tried two drops, a drop of another group, a kill, a later repair and the thief's file coming first, and the owner's branch was kept each time. With an unreadable `peers.json` the cut was refused.
