# root-delete-names-cancelled: an honest delete in the root can name a thief's cancelled operation as a parent

**Status:** open.

**How it showed.** With groups, a delivery names a generation that a thief gave its shelter, and the thief is revoked. The founder's delete of that shelter then has one of the thief's operations as a parent, so every replica takes that and its past.
No honest write is meant to build on what its device knows to be cancelled. No table is wrong.

**Cause.** The fix of [delete-too-shallow](delete-too-shallow.md). A generation may not exceed its operation's depth, and only the thief's operations are deep enough.

**What was tried.** Two other ways were reasoned about. The deleter could gain the depth by merges of its own, but the thief chooses how many, and they would spend the deleter's allowance. Without the bound by depth, a thief could take the greatest generation, and no delete would ever end its children.

**Why the fix stays.** The old bug was worse: it showed one shelter's supplies at another. This one costs storage, and only for operations from which live work in a group already descends, and which every replica would hold in a database without groups.

**Test.** `TestBugADeleteInTheRootBuildsOnCancelledWork` in bug_root_delete_names_cancelled_test.go, which is expected to fail.
