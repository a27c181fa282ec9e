# delete-too-shallow: with groups, a reused key inherited the old shelter's supplies

**Status:** fixed.

**How it showed.** After a thief's revocation, the founder deleted a shelter whose supplies it could see, and entered another under that key. The supplies showed there.

**Cause.** The child named the thief's generation, which was as great as the depth of the thief's operation. Only a group's history descended from that operation, so later writes in the root were less deep, and the delete's generation was lowered to its depth.

**Fix.** If a row's next generation is above the depth that a write in the root would have, the writer also names a deep enough operation of the root from which a group's history descends. A deleter who does not hold the child cannot know of it: see [unseen-child-outlasts-delete](unseen-child-outlasts-delete.md).
The fix of [root-delete-names-cancelled](root-delete-names-cancelled.md) has since replaced this one, and the test stays.

**Test.** `TestADeleteEndsEveryReferenceThatItsWriterHasSeen` in theft_test.go. It fails without the fix with `got [["water" 40]], want []`. The first reproduction now passes.

**Cost.** Every follower of the root then stores those cancelled operations, as every device would in a database without groups. Before, only that group's followers did.

**Attempts to break it.** An independent check undid it, and saw its test fail. The parent that it adds breaks another promise: [root-delete-names-cancelled](root-delete-names-cancelled.md).
