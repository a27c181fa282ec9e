# root-not-after-group: a write to the root can show before its author's earlier write to a group

**Status:** open.

**Found by.** A reading of the documents against the requirements.

**How it showed.** A hub enters a task in the north, and then renames a shelter. A phone of the north that hears from the south shows the new name without the task (P6).

**Cause.** An operation of the root has no parent in a group, since devices that may not read the group must validate it.

**Fix.** None has been built. Left to try: have such a write mention its author's heads in the group, and have the group's followers name the group as unsynced until they hold those. To hide the write meanwhile would let a liar stop the root with a head that does not exist.

**Test.** `TestBugAWriteToTheRootShowsBeforeItsAuthorsEarlierWriteToAGroup` in internal/testing/acceptance/groups/bug_root_test.go is expected to fail.
